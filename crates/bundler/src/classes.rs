//! Mends or refuses the classes that oxc would compile wrongly.

use oxc::ast::ast::{Class, ClassBody, ClassElement, Decorator, Program, Statement};
use oxc::ast_visit::{Visit, VisitMut, walk, walk_mut};
use oxc::span::Span;

use crate::Error;
use crate::compile::Source;

/// The engine has no decorators, and one on a field that is removed or moved would vanish with it.
pub fn refuse_decorators(program: &Program, source: &Source) -> Result<(), Error> {
    struct First(Option<Span>);
    impl<'a> Visit<'a> for First {
        fn visit_decorator(&mut self, it: &Decorator<'a>) {
            self.0.get_or_insert(it.span);
        }
    }
    let mut first = First(None);
    first.visit_program(program);
    let problem = "decorators are not supported: compile this file with tsc, and import what that makes";
    first.0.map_or(Ok(()), |span| Err(source.error(span.start, problem)))
}

/// A field with `declare` is only a type, but oxc may evaluate its key.
pub fn drop_declared_fields(program: &mut Program) {
    struct Dropper;
    impl<'a> VisitMut<'a> for Dropper {
        fn visit_class_body(&mut self, it: &mut ClassBody<'a>) {
            it.body.retain(|it| !matches!(it, ClassElement::PropertyDefinition(field) if field.declare));
            walk_mut::walk_class_body(self, it);
        }
    }
    Dropper.visit_program(program);
}

/// oxc assigns fields after a `super()` that is a statement of the constructor, or else too early, which always throws.
pub fn check(program: &Program, assigns_fields: bool, source: &Source) -> Result<(), Error> {
    let mut finder = Finder { assigns_fields, constructor: None };
    finder.visit_program(program);
    let problem =
        "`super()` must be a statement of the constructor itself, so that fields can be assigned after it";
    finder.constructor.map_or(Ok(()), |span| Err(source.error(span.start, problem)))
}

struct Finder {
    assigns_fields: bool,
    /// One that would throw.
    constructor: Option<Span>,
}

impl<'a> Visit<'a> for Finder {
    fn visit_class(&mut self, class: &Class<'a>) {
        let is_assigned = |it: &ClassElement| {
            matches!(it, ClassElement::PropertyDefinition(field)
                if self.assigns_fields && field.value.is_some() && !field.r#static && !field.key.is_private_identifier())
        };
        let has_fields = class.body.body.iter().any(is_assigned);
        for element in class.body.body.iter().filter(|_| class.heritage.is_some()) {
            if let ClassElement::MethodDefinition(method) = element
                && method.kind.is_constructor()
                && (has_fields || method.value.params.items.iter().any(|it| it.has_modifier()))
                && method.value.body.as_ref().is_some_and(|body| !body.statements.iter().any(is_super_call))
            {
                self.constructor = Some(method.span);
            }
        }
        walk::walk_class(self, class);
    }
}

fn is_super_call(statement: &Statement) -> bool {
    matches!(statement, Statement::ExpressionStatement(it) if it.expression.is_super_call_expression())
}
