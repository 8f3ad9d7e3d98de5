//! Refuses the merged namespaces that oxc would compile wrongly.
//!
//! In TypeScript, each block of a namespace sees what the others export. oxc compiles each block by itself, so such a
//! name would mean a variable further out, as would one that is exported with `declare`. And an enum would replace
//! what another block exports under its name.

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
    exports: Vec<Export>,
}

struct Export {
    name: String,
    is_enum: bool,
    /// It has `declare`, so its block has no variable for it.
    is_ambient: bool,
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
        let namespace = block.path.join(".");
        let is_misread = |it: &&Use| {
            let is_from_afar =
                exports.iter().any(|export| export.name == it.name) && !it.declared.is_some_and(is_inside);
            is_inside(it.span)
                && (is_from_afar || block.exports.iter().any(|own| own.is_ambient && own.name == it.name))
        };
        if let Some(Use { name, span, .. }) = finder.uses.iter().find(is_misread) {
            let problem =
                format!("`{name}` is not made in this block of its namespace: write `{namespace}.{name}`");
            return Err(source.error(span.start, &problem));
        }
        let is_split = |own: &&Export| {
            !own.is_ambient && exports.iter().any(|it| it.is_enum && !it.is_ambient && it.name == own.name)
        };
        if let Some(Export { name, .. }) = block.exports.iter().find(is_split) {
            let problem =
                format!("`{namespace}.{name}` is declared in two blocks of its namespace: join them");
            return Err(source.error(block.span.start, &problem));
        }
    }
    Ok(())
}

fn exports(statement: &Statement) -> Vec<Export> {
    let Statement::ExportDeclaration(export) = statement else { return Vec::new() };
    let it = &export.declaration;
    let (is_enum, is_ambient) = (matches!(it, Declaration::TSEnumDeclaration(_)), it.declare());
    names(it).into_iter().map(|name| Export { name, is_enum, is_ambient }).collect()
}

fn names(declaration: &Declaration) -> Vec<String> {
    match declaration {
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
            TSNamespaceDeclarationBody::TSModuleBlock(block) => block.body.iter().flat_map(exports).collect(),
            TSNamespaceDeclarationBody::TSNamespaceDeclaration(inner) => {
                vec![Export { name: inner.id.name.to_string(), is_enum: false, is_ambient: false }]
            }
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
