//! Reads deployed code for functions that may change the top level, so that they can be mended before an upgrade.
//!
//! It runs nothing. So it also names a helper that only the top level calls, and misses a change that is made through an alias.

use std::collections::{BTreeMap, BTreeSet};

use hence_wire::message::invoke::{Bundle, Module};
use oxc::allocator::Allocator;
use oxc::ast::AstKind;
use oxc::ast::ast::{Expression, IdentifierReference, UnaryOperator};
use oxc::parser::Parser;
use oxc::semantic::{NodeId, Semantic, SemanticBuilder};
use oxc::span::{GetSpan, SourceType};

use crate::compile::Source;

const CHANGING_METHODS: [&str; 13] = [
    "push", "pop", "shift", "unshift", "splice", "sort", "reverse", "fill", "set", "add", "delete", "clear",
    "next",
];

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
        is_changed(&code, id) && depth(&code, id) > top && is_of_top_level(&code, name, top)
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
        let mut above = code.nodes().ancestor_kinds(id);
        matches!(above.next(), Some(AstKind::ParenthesizedExpression(function))
            if matches!(above.next(), Some(AstKind::CallExpression(call)) if call.callee.span() == function.span))
    };
    let is_later = |id, kind: AstKind| match kind {
        AstKind::PropertyDefinition(field) => !field.r#static,
        _ => kind.is_function_like() && !is_called(id),
    };
    code.nodes().ancestors(id).filter(|node| is_later(node.id(), node.kind())).count()
}

/// Whether the variable at `id`, or a property that it leads to, is assigned, deleted or given to a method that changes it.
fn is_changed(code: &Semantic, id: NodeId) -> bool {
    let (mut span, mut method) = (code.nodes().kind(id).span(), None);
    for parent in code.nodes().ancestor_kinds(id) {
        match parent {
            AstKind::StaticMemberExpression(it) => method = Some(it.property.name.as_str()),
            AstKind::ComputedMemberExpression(it) if it.object.span() == span => method = None,
            AstKind::PrivateFieldExpression(_) => method = None,
            AstKind::AssignmentExpression(it) => return it.left.span() == span,
            AstKind::UpdateExpression(_) | AstKind::ArrayAssignmentTarget(_) => return true,
            AstKind::UnaryExpression(it) => return it.operator == UnaryOperator::Delete,
            // A family's methods take the context first.
            AstKind::CallExpression(it) if it.callee.span() == span => {
                let first = it.arguments.first().and_then(|it| it.as_expression());
                let is_of_family = first.is_some_and(is_context);
                return method
                    .is_some_and(|it| CHANGING_METHODS.contains(&it) && !is_of_family || it == "uniqueId");
            }
            _ => return false,
        }
        span = parent.span();
    }
    false
}

fn is_context(argument: &Expression) -> bool {
    argument.get_identifier_reference().is_some_and(|it| ["ctx", "context", "c"].contains(&it.name.as_str()))
}
