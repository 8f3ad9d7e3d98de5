//! Turns a pattern that declares variables into one that assigns a namespace's members.

use oxc::allocator::{Allocator, Box, Vec};
use oxc::ast::ast::{
    AssignmentOperator, AssignmentTarget, AssignmentTargetMaybeDefault, AssignmentTargetProperty,
    AssignmentTargetRest, BindingPattern, BindingProperty, BindingRestElement, Expression, Statement,
    VariableDeclarator,
};
use oxc::ast::builder::AstBuilder;

use crate::compile::snippet;

/// `const { a } = b` becomes `({ a: namespace.a } = b)`.
pub fn assign_members<'a>(
    allocator: &'a Allocator,
    namespace: &str,
    VariableDeclarator { span, id, init, .. }: VariableDeclarator<'a>,
) -> Statement<'a> {
    let builder = &AstBuilder::new(allocator);
    let target = Converter { allocator, builder, namespace }.target(id);
    let value = init.expect("a pattern has an initialiser");
    let assignment =
        Expression::new_assignment_expression(span, AssignmentOperator::Assign, target, value, builder);
    Statement::new_expression_statement(span, assignment, builder)
}

struct Converter<'a, 'b> {
    allocator: &'a Allocator,
    builder: &'b AstBuilder<'a>,
    namespace: &'b str,
}

impl<'a> Converter<'a, '_> {
    fn target(&self, pattern: BindingPattern<'a>) -> AssignmentTarget<'a> {
        match pattern {
            BindingPattern::BindingIdentifier(it) => {
                let member = snippet(self.allocator, &format!("{}.{}", self.namespace, it.name), it.span, []);
                member.into_member_expression().into()
            }
            BindingPattern::ArrayPattern(it) => {
                let it = it.unbox();
                let elements = it.elements.into_iter().map(|element| Some(self.element(element?)));
                let elements = Vec::from_iter_in(elements, self.builder);
                AssignmentTarget::new_array_assignment_target(
                    it.span,
                    elements,
                    self.rest(it.rest),
                    self.builder,
                )
            }
            BindingPattern::ObjectPattern(it) => {
                let it = it.unbox();
                let properties = it.properties.into_iter().map(|property| self.property(property));
                let properties = Vec::from_iter_in(properties, self.builder);
                AssignmentTarget::new_object_assignment_target(
                    it.span,
                    properties,
                    self.rest(it.rest),
                    self.builder,
                )
            }
            BindingPattern::AssignmentPattern(_) => unreachable!("only an element has a default"),
        }
    }

    fn element(&self, pattern: BindingPattern<'a>) -> AssignmentTargetMaybeDefault<'a> {
        let BindingPattern::AssignmentPattern(it) = pattern else { return self.target(pattern).into() };
        let it = it.unbox();
        let target = self.target(it.left);
        AssignmentTargetMaybeDefault::new_assignment_target_with_default(
            it.span,
            target,
            it.right,
            self.builder,
        )
    }

    fn property(&self, it: BindingProperty<'a>) -> AssignmentTargetProperty<'a> {
        let value = self.element(it.value);
        AssignmentTargetProperty::new_assignment_target_property_property(
            it.span,
            it.key,
            value,
            it.computed,
            self.builder,
        )
    }

    fn rest(
        &self,
        rest: Option<Box<'a, BindingRestElement<'a>>>,
    ) -> Option<Box<'a, AssignmentTargetRest<'a>>> {
        let rest = rest?.unbox();
        Some(AssignmentTargetRest::boxed(rest.span, self.target(rest.argument), self.builder))
    }
}
