//! `f = () => {}` names its function, and `(f) = () => {}` does not. oxc drops those parentheses, so such a function is
//! passed through a call, which names nothing.

use oxc::allocator::{Allocator, TakeIn};
use oxc::ast::ast::{
    AssignmentExpression, AssignmentTarget, AssignmentTargetWithDefault, Expression, Program,
};
use oxc::ast_visit::{VisitMut, walk_mut};
use oxc::span::Span;

use crate::compile::snippet;

pub fn keep_anonymous<'a>(allocator: &'a Allocator, program: &mut Program<'a>) {
    Keeper { allocator }.visit_program(program);
}

struct Keeper<'a> {
    allocator: &'a Allocator,
}

impl<'a> Keeper<'a> {
    fn keep(&self, whole: Span, target: &AssignmentTarget, value: &mut Expression<'a>) {
        if matches!(target, AssignmentTarget::AssignmentTargetIdentifier(it) if it.span.start > whole.start)
            && value.get_inner_expression().is_anonymous_function_definition()
        {
            *value = snippet(self.allocator, "((it) => it)()", whole, [value.take_in(&self.allocator)]);
        }
    }
}

impl<'a> VisitMut<'a> for Keeper<'a> {
    fn visit_assignment_expression(&mut self, it: &mut AssignmentExpression<'a>) {
        walk_mut::walk_assignment_expression(self, it);
        self.keep(it.span, &it.left, &mut it.right);
    }

    fn visit_assignment_target_with_default(&mut self, it: &mut AssignmentTargetWithDefault<'a>) {
        walk_mut::walk_assignment_target_with_default(self, it);
        self.keep(it.span, &it.binding, &mut it.init);
    }
}
