//! Makes object literals cheap.
//!
//! The engine builds `{ id, text }` a property at a time, looking up the next shape and growing the
//! object at each. So this rewrites it to `__literal2id4text(id, text)`, a native that casts the whole
//! object at once. The natives are made in a module of their own, which imports none of the app's, so they
//! exist before any of its code runs, even in a cycle of imports.

use std::collections::BTreeSet;

use hence_wire::message::invoke::Module;
use oxc::allocator::{Allocator, TakeIn};
use oxc::ast::ast::{Expression, ObjectExpression, ObjectPropertyKind, Program, PropertyKey, PropertyKind};
use oxc::ast_visit::{VisitMut, walk_mut};
use oxc::parser::Parser;
use oxc::span::{GetSpanMut, SPAN, SourceType};

use crate::commonjs::quote;

const MODULE: &str = "hence?literals";
/// The runtime has room for this many.
const MAX_LITERALS: usize = 2048;
const MAX_KEYS: usize = 32;

/// The lists of keys that an app's literals have.
#[derive(Default)]
pub struct Literals(BTreeSet<Vec<String>>);

impl Literals {
    /// Returns the import that the program now needs, as one line.
    pub fn rewrite<'a>(&mut self, allocator: &'a Allocator, program: &mut Program<'a>) -> String {
        let mut rewriter = Rewriter { allocator, literals: self, used: BTreeSet::new() };
        rewriter.visit_program(program);
        let names = Vec::from_iter(rewriter.used);
        format!("import {{ {} }} from {};\n", names.join(", "), quote(MODULE))
    }

    pub fn into_module(self) -> Module {
        let mut code = "import { __literal } from 'hence';\n".to_owned();
        for keys in &self.0 {
            let name = name(keys);
            let keys: Vec<_> = keys.iter().map(|key| quote(key)).collect();
            code += &format!("export const {name} = __literal({});\n", keys.join(", "));
            // For a function that is made again from its text, outside its module.
            code += &format!("Object.defineProperty(globalThis, '{name}', {{ value: {name} }});\n");
        }
        Module { name: MODULE.into(), code, mappings: Vec::new() }
    }

    /// The native for these keys, if there is room for it.
    fn declare(&mut self, keys: Vec<String>) -> Option<String> {
        let name = name(&keys);
        (self.0.contains(&keys) || self.0.len() < MAX_LITERALS && self.0.insert(keys)).then_some(name)
    }
}

/// It spells the keys, none of which begins with a digit. A function's text may be run under another deploy, and must
/// not make other keys there.
fn name(keys: &[String]) -> String {
    keys.iter().fold("__literal".into(), |name, key| format!("{name}{}{key}", key.len()))
}

/// `None` unless the literal does nothing but give values to distinct names.
fn keys(object: &ObjectExpression) -> Option<Vec<String>> {
    let mut keys = Vec::new();
    for property in &object.properties {
        let ObjectPropertyKind::ObjectProperty(property) = property else { return None };
        let PropertyKey::StaticIdentifier(key) = &property.key else { return None };
        // A function without a name takes the key's.
        let plain = property.kind == PropertyKind::Init && !property.value.is_anonymous_function_definition();
        if !plain || key.name == "__proto__" || keys.len() == MAX_KEYS || keys.contains(&key.name.to_string())
        {
            return None;
        }
        keys.push(key.name.to_string());
    }
    (!keys.is_empty()).then_some(keys)
}

struct Rewriter<'a, 'b> {
    allocator: &'a Allocator,
    literals: &'b mut Literals,
    used: BTreeSet<String>,
}

impl<'a> VisitMut<'a> for Rewriter<'a, '_> {
    fn visit_expression(&mut self, expression: &mut Expression<'a>) {
        walk_mut::walk_expression(self, expression);
        let Expression::ObjectExpression(object) = expression else { return };
        let Some(name) = keys(object).and_then(|keys| self.literals.declare(keys)) else { return };
        let text = self.allocator.alloc_str(&format!("{name}()"));
        self.used.insert(name);
        let parsed = Parser::new(self.allocator, text, SourceType::mjs()).parse_expression();
        let Ok(Expression::CallExpression(mut call)) = parsed else { unreachable!("{text} is a call") };
        call.span = object.span;
        *call.callee.span_mut() = SPAN;
        for property in &mut object.properties {
            if let ObjectPropertyKind::ObjectProperty(property) = property {
                call.arguments.push(property.value.take_in(&self.allocator).into());
            }
        }
        *expression = Expression::CallExpression(call);
    }
}
