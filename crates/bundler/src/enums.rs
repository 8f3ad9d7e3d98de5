//! Mends or refuses the enums that oxc would compile wrongly (rule 166).
//!
//! An enum maps each number back to its member's name, but no string. oxc knows a string only if it can work that out
//! from the file's own enums, so for any other member the choice is made when it runs.

use oxc::allocator::{Allocator, TakeIn};
use oxc::ast::ast::{
    AssignmentTarget, BinaryExpression, BinaryOperator, Expression, ExpressionStatement, Program,
    StringLiteral, TSEnumDeclaration,
};
use oxc::ast_visit::{Visit, VisitMut, walk, walk_mut};
use oxc::semantic::Scoping;
use oxc::span::Span;

use crate::Error;
use crate::commonjs::quote;
use crate::compile::{Source, snippet};

/// oxc takes 1 and -1 to an infinite power, and 1 to that of NaN, for 1. So such a power is left until the enum runs.
pub fn defer_powers<'a>(allocator: &'a Allocator, program: &mut Program<'a>) {
    Powers { allocator, depth: 0 }.visit_program(program);
}

struct Powers<'a> {
    allocator: &'a Allocator,
    /// How many enums it is inside.
    depth: usize,
}

impl<'a> VisitMut<'a> for Powers<'a> {
    fn visit_ts_enum_declaration(&mut self, it: &mut TSEnumDeclaration<'a>) {
        self.depth += 1;
        walk_mut::walk_ts_enum_declaration(self, it);
        self.depth -= 1;
    }

    fn visit_binary_expression(&mut self, it: &mut BinaryExpression<'a>) {
        walk_mut::walk_binary_expression(self, it);
        let is_safe = matches!(&it.left, Expression::NumericLiteral(base) if base.value != 1.0);
        if self.depth > 0 && it.operator == BinaryOperator::Exponential && !is_safe {
            it.right =
                snippet(self.allocator, "((it) => it)()", it.span, [it.right.take_in(&self.allocator)]);
        }
    }
}

/// A member whose value oxc does not know.
pub struct Computed {
    span: Span,
    of: String,
    name: String,
}

pub fn find_computed(program: &Program, scoping: &Scoping, source: &Source) -> Result<Vec<Computed>, Error> {
    let mut finder = Finder { scoping, depth: 0, computed: Vec::new(), problem: None };
    finder.visit_program(program);
    finder.problem.map_or(Ok(finder.computed), |(span, problem)| Err(source.error(span.start, problem)))
}

struct Finder<'b> {
    scoping: &'b Scoping,
    /// How many enums it is inside.
    depth: usize,
    computed: Vec<Computed>,
    problem: Option<(Span, &'static str)>,
}

impl<'a> Visit<'a> for Finder<'_> {
    fn visit_ts_enum_declaration(&mut self, it: &TSEnumDeclaration<'a>) {
        let scoping = self.scoping;
        let symbol = |name: &str| scoping.get_binding(it.body.scope_id(), name.into());
        let uses = symbol(&it.id.name).into_iter().flat_map(|it| scoping.get_resolved_references(it));
        let has_used_namesake = uses.count() > 0;
        for member in it.body.members.iter().filter(|_| !it.declare) {
            let (span, name) = (member.span, member.id.static_name().to_string());
            if symbol(&name).and_then(|symbol| scoping.get_enum_member_value(symbol)).is_none() {
                self.computed.push(Computed { span, of: it.id.name.to_string(), name });
                if has_used_namesake {
                    self.problem = Some((span, "rename the member that has the name of its enum"));
                }
            }
        }
        self.depth += 1;
        walk::walk_ts_enum_declaration(self, it);
        self.depth -= 1;
    }

    fn visit_string_literal(&mut self, it: &StringLiteral<'a>) {
        if self.depth > 0 && it.lone_surrogates {
            self.problem = Some((it.span, "an enum may not hold half of a character"));
        }
    }
}

/// For a program whose types have been stripped.
pub fn mend<'a>(allocator: &'a Allocator, program: &mut Program<'a>, computed: &[Computed]) {
    Mender { allocator, computed }.visit_program(program);
}

struct Mender<'a, 'b> {
    allocator: &'a Allocator,
    computed: &'b [Computed],
}

impl<'a> VisitMut<'a> for Mender<'a, '_> {
    /// Finds the member's `E[E["A"] = value] = "A"`.
    fn visit_expression_statement(&mut self, statement: &mut ExpressionStatement<'a>) {
        walk_mut::walk_expression_statement(self, statement);
        if let Some(Computed { span, of, name }) = self.computed.iter().find(|it| it.span == statement.span)
            && let Expression::AssignmentExpression(outer) = &mut statement.expression
            && let AssignmentTarget::ComputedMemberExpression(target) = &mut outer.left
            && matches!(target.expression, Expression::AssignmentExpression(_))
        {
            let text = format!("(({of}$) => typeof {of}$ == 'string' || ({of}[{of}$] = {}))()", quote(name));
            let assignment = target.expression.take_in(&self.allocator);
            statement.expression = snippet(self.allocator, &text, *span, [assignment]);
        }
    }
}
