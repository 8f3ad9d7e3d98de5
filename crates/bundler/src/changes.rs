//! Reads deployed code for functions that may change the top level, so that they can be mended before an upgrade.
//!
//! It runs nothing. So it also names a helper that only the top level calls, and misses a change that is made through an alias.

use std::collections::{BTreeMap, BTreeSet};

use hence_wire::message::invoke::{Bundle, Module};
use oxc::allocator::Allocator;
use oxc::ast::AstKind;
use oxc::ast::ast::{CallExpression, Expression, IdentifierReference, RegExpFlags, UnaryOperator};
use oxc::parser::Parser;
use oxc::semantic::{NodeId, Semantic, SemanticBuilder};
use oxc::span::{GetSpan, SourceType};

use crate::compile::Source;

/// Those of arrays, collections, iterators, a URL's parameters and lodash.
const CHANGING_METHODS: [&str; 17] = [
    "push",
    "pop",
    "shift",
    "unshift",
    "splice",
    "sort",
    "reverse",
    "fill",
    "copyWithin",
    "set",
    "add",
    "delete",
    "clear",
    "getOrInsert",
    "append",
    "next",
    "uniqueId",
];
/// A family's methods of these names take a context and an id, and a built-in's at most one argument.
const FAMILY_METHODS: [&str; 3] = ["add", "delete", "clear"];
/// What follows `set` or `setUTC` in a date's methods.
const DATE_PARTS: [&str; 8] =
    ["FullYear", "Month", "Date", "Hours", "Minutes", "Seconds", "Milliseconds", "Time"];
/// These give a part of their object, and no copy.
const LOOKUPS: [&str; 4] = ["get", "at", "find", "findLast"];
/// The functions of `Object` and `Reflect` that change their first argument.
const CHANGING_FUNCTIONS: [&str; 6] =
    ["assign", "defineProperty", "defineProperties", "setPrototypeOf", "set", "deleteProperty"];

#[derive(Debug, Default)]
pub struct Changes {
    /// The app's own files, with the line and the variable of each change.
    pub places: BTreeMap<String, BTreeSet<(u32, String)>>,
    /// Those that have such code, and are not trusted.
    pub packages: BTreeSet<String>,
}

pub fn changes(bundle: &Bundle) -> Changes {
    let mut all = Changes::default();
    for module in bundle.modules.iter().filter(|it| !it.mappings.is_empty()) {
        let file = module.name.split('?').next().unwrap_or_default();
        if hence_runtime::is_trusted(bundle, file) {
            continue;
        }
        let found = stacker::grow(crate::STACK_BYTES, || changes_in(module));
        match hence_runtime::package_of_file(file) {
            _ if found.is_empty() => {}
            Some(package) => _ = all.packages.insert(package.into()),
            None => _ = all.places.insert(file.into(), found),
        }
    }
    all
}

fn changes_in(module: &Module) -> BTreeSet<(u32, String)> {
    let allocator = Allocator::default();
    let program = Parser::new(&allocator, &module.code, SourceType::unambiguous()).parse().program;
    let code = SemanticBuilder::new().with_build_nodes(true).build(&program).semantic;
    // CommonJS is wrapped in two functions.
    let top = if module.name.ends_with("?script") { 2 } else { 0 };
    let source = Source::new(&module.name, &module.code);
    let uses =
        code.nodes().iter().filter_map(|node| Some((node.id(), node.kind().as_identifier_reference()?)));
    uses.filter(|&(id, name)| {
        is_changed(&code, id, name) && depth(&code, id) > top && is_of_top_level(&code, name, top)
    })
    .map(|(_, name)| {
        let line = source.line(name.span.start) as u32;
        let mapping = module.mappings.iter().find(|it| it.line >= line);
        (mapping.map_or(line, |it| it.source_line), name.name.to_string())
    })
    .collect()
}

fn is_of_top_level(code: &Semantic, name: &IdentifierReference, top: usize) -> bool {
    match code.scoping().get_reference(name.reference_id()).symbol_id() {
        Some(symbol) => depth(code, code.scoping().symbol_declaration(symbol)) <= top,
        None => true,
    }
}

/// How many functions enclose a node, other than those that are called where they stand.
fn depth(code: &Semantic, id: NodeId) -> usize {
    let is_called = |id| {
        let mut span = code.nodes().kind(id).span();
        for parent in code.nodes().ancestor_kinds(id) {
            match parent {
                AstKind::ParenthesizedExpression(_) => {}
                AstKind::StaticMemberExpression(it)
                    if ["call", "apply"].contains(&it.property.name.as_str()) => {}
                _ => return parent.as_call_expression().is_some_and(|call| call.callee.span() == span),
            }
            span = parent.span();
        }
        false
    };
    let is_later = |id, kind: AstKind| match kind {
        AstKind::PropertyDefinition(field) => !field.r#static,
        _ => kind.is_function_like() && !is_called(id),
    };
    code.nodes().ancestors(id).filter(|node| is_later(node.id(), node.kind())).count()
}

/// Whether the variable at `id`, or a part that it leads to, is assigned, deleted or given to a built-in that changes it.
fn is_changed(code: &Semantic, id: NodeId, name: &IdentifierReference) -> bool {
    if code.scoping().get_reference(name.reference_id()).is_write() {
        return true;
    }
    let (mut span, mut method) = (name.span, None);
    for parent in code.nodes().ancestor_kinds(id) {
        match parent {
            AstKind::StaticMemberExpression(it) => method = Some(it.property.name.as_str()),
            AstKind::ComputedMemberExpression(it) if it.object.span() == span => method = None,
            AstKind::PrivateFieldExpression(_) => method = None,
            AstKind::ParenthesizedExpression(_) | AstKind::ChainExpression(_) => {}
            AstKind::AssignmentExpression(it) => return it.left.span() == span,
            AstKind::AssignmentTargetWithDefault(it) => return it.binding.span() == span,
            AstKind::AssignmentTargetPropertyProperty(it) => return it.binding.span() == span,
            AstKind::UpdateExpression(_)
            | AstKind::ArrayAssignmentTarget(_)
            | AstKind::AssignmentTargetRest(_) => return true,
            AstKind::UnaryExpression(it) => return it.operator == UnaryOperator::Delete,
            AstKind::CallExpression(it) if it.callee.span() != span => {
                return it.arguments.first().is_some_and(|first| first.span() == span)
                    && changes_its_argument(it);
            }
            AstKind::CallExpression(it) => match method.take() {
                Some(method) if LOOKUPS.contains(&method) => {}
                Some("test" | "exec") => return is_pattern_with_a_place(code, name),
                method => return method.is_some_and(|method| changes_its_object(method, it)),
            },
            _ => return false,
        }
        span = parent.span();
    }
    false
}

fn changes_its_object(method: &str, call: &CallExpression) -> bool {
    let part = method.strip_prefix("setUTC").or(method.strip_prefix("set"));
    // A feed's `append` takes a context, an id and an entry.
    let is_of_family = FAMILY_METHODS.contains(&method) && call.arguments.len() > 1
        || method == "append" && call.arguments.len() > 2;
    CHANGING_METHODS.contains(&method) && !is_of_family || part.is_some_and(|it| DATE_PARTS.contains(&it))
}

fn changes_its_argument(call: &CallExpression) -> bool {
    let is_of =
        |owner| CHANGING_FUNCTIONS.iter().any(|name| call.callee.is_specific_member_access(owner, name));
    is_of("Object") || is_of("Reflect")
}

/// Whether the variable is declared as a pattern that keeps its place in `lastIndex`.
fn is_pattern_with_a_place(code: &Semantic, name: &IdentifierReference) -> bool {
    let symbol = code.scoping().get_reference(name.reference_id()).symbol_id();
    let declarator =
        symbol.and_then(|symbol| code.symbol_declaration(symbol).kind().as_variable_declarator());
    match declarator.and_then(|it| it.init.as_ref()) {
        Some(Expression::RegExpLiteral(it)) => it.regex.flags.intersects(RegExpFlags::G | RegExpFlags::Y),
        Some(Expression::NewExpression(it)) if it.callee.is_specific_id("RegExp") => {
            matches!(it.arguments.get(1).and_then(|it| it.as_expression()), Some(Expression::StringLiteral(flags)) if flags.value.contains(['g', 'y']))
        }
        _ => false,
    }
}
