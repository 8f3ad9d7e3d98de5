//! Refuses the merged namespaces that oxc would compile wrongly.
//!
//! In TypeScript, each block of a namespace sees what the others export. oxc compiles each block by itself, so such a
//! name would mean a variable further out.

use oxc::ast::ast::{
    Declaration, IdentifierReference, Program, Statement, TSNamespaceDeclaration, TSNamespaceDeclarationBody,
};
use oxc::ast_visit::{Visit, walk};
use oxc::semantic::Scoping;
use oxc::span::Span;

use crate::Error;
use crate::compile::Source;

struct Block {
    /// Its name, after those of the namespaces around it.
    path: Vec<String>,
    span: Span,
    exports: Vec<String>,
}

/// A use of a value inside some namespace.
struct Use {
    name: String,
    span: Span,
    declared: Option<Span>,
}

struct Finder<'b> {
    scoping: &'b Scoping,
    path: Vec<String>,
    blocks: Vec<Block>,
    uses: Vec<Use>,
}

pub fn check(program: &Program, scoping: &Scoping, source: &Source) -> Result<(), Error> {
    let mut finder = Finder { scoping, path: Vec::new(), blocks: Vec::new(), uses: Vec::new() };
    finder.visit_program(program);
    for block in &finder.blocks {
        let is_inside = |span| block.span.contains_inclusive(span);
        let others =
            finder.blocks.iter().filter(|other| other.path == block.path && other.span != block.span);
        let exports: Vec<_> = others.flat_map(|other| &other.exports).collect();
        let is_misread = |it: &&Use| {
            exports.contains(&&it.name) && is_inside(it.span) && !it.declared.is_some_and(is_inside)
        };
        if let Some(Use { name, span, .. }) = finder.uses.iter().find(is_misread) {
            let namespace = block.path.join(".");
            let problem =
                format!("`{name}` is from another block of its namespace: write `{namespace}.{name}`");
            return Err(source.error(span.start, &problem));
        }
    }
    Ok(())
}

fn exported_names(statement: &Statement) -> Vec<String> {
    let Statement::ExportDeclaration(export) = statement else { return Vec::new() };
    match &export.declaration {
        Declaration::VariableDeclaration(variables) => {
            let names = variables.declarations.iter().flat_map(|it| it.id.get_binding_identifiers());
            names.map(|it| it.name.to_string()).collect()
        }
        Declaration::TSNamespaceDeclaration(inner) => vec![inner.id.name.to_string()],
        Declaration::TSTypeAliasDeclaration(_) | Declaration::TSInterfaceDeclaration(_) => Vec::new(),
        other => other.id().map(|it| it.name.to_string()).into_iter().collect(),
    }
}

impl<'a> Visit<'a> for Finder<'_> {
    fn visit_ts_namespace_declaration(&mut self, namespace: &TSNamespaceDeclaration<'a>) {
        self.path.push(namespace.id.name.to_string());
        let exports = match &namespace.body {
            TSNamespaceDeclarationBody::TSModuleBlock(block) => {
                block.body.iter().flat_map(exported_names).collect()
            }
            TSNamespaceDeclarationBody::TSNamespaceDeclaration(inner) => vec![inner.id.name.to_string()],
        };
        self.blocks.push(Block { path: self.path.clone(), span: namespace.span, exports });
        walk::walk_ts_namespace_declaration(self, namespace);
        self.path.pop();
    }

    fn visit_identifier_reference(&mut self, identifier: &IdentifierReference<'a>) {
        let reference = self.scoping.get_reference(identifier.reference_id());
        if !self.path.is_empty() && reference.is_value() {
            let declared = reference.symbol_id().map(|symbol| self.scoping.symbol_span(symbol));
            self.uses.push(Use { name: identifier.name.to_string(), span: identifier.span, declared });
        }
    }
}
