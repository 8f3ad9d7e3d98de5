//! Mends or refuses the namespaces that oxc would compile wrongly.
//!
//! In TypeScript, each block of a namespace sees what the others export. oxc compiles each block by itself, so such a
//! name would mean a variable further out, as would one that is exported with `declare`. And an enum would replace
//! what another block exports under its name.
//!
//! It also makes a plain variable of an exported `const`, which is the namespace's member wherever it is used (rule 167).

use std::collections::HashMap;

use oxc::allocator::{Allocator, CloneIn, TakeIn};
use oxc::ast::ast::{
    Declaration, Expression, Function, FunctionBody, IdentifierReference, Program, Statement, TSModuleBlock,
    TSNamespaceDeclaration, TSNamespaceDeclarationBody, VariableDeclaration,
};
use oxc::ast_visit::{Visit, VisitMut, walk, walk_mut};
use oxc::semantic::{ScopeFlags, ScopeId, Scoping, SymbolId};
use oxc::span::{GetSpan, Span};

use crate::compile::{Source, snippet};
use crate::{Error, patterns};

/// Gives each part of an export its own declaration, so that one with a pattern can be replaced whole.
pub fn split_declarations<'a>(allocator: &'a Allocator, program: &mut Program<'a>) {
    Splitter { allocator }.visit_program(program);
}

struct Splitter<'a> {
    allocator: &'a Allocator,
}

impl<'a> VisitMut<'a> for Splitter<'a> {
    fn visit_ts_module_block(&mut self, block: &mut TSModuleBlock<'a>) {
        walk_mut::walk_ts_module_block(self, block);
        for mut statement in block.body.take_in(&self.allocator) {
            let Some(all) = exported_variables(&mut statement) else {
                block.body.push(statement);
                continue;
            };
            for part in all.declarations.take_in(&self.allocator) {
                let mut copy = statement.clone_in(self.allocator);
                exported_variables(&mut copy).expect("it is a copy").declarations.push(part);
                block.body.push(copy);
            }
        }
    }
}

fn exported_variables<'a, 'b>(statement: &'b mut Statement<'a>) -> Option<&'b mut VariableDeclaration<'a>> {
    let Statement::ExportDeclaration(export) = statement else { return None };
    let Declaration::VariableDeclaration(all) = &mut export.declaration else { return None };
    Some(all)
}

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
    symbol: Option<SymbolId>,
}

struct Finder<'b> {
    scoping: &'b Scoping,
    path: Vec<String>,
    blocks: Vec<Block>,
    uses: Vec<Use>,
    /// From each variable that a block exports to that block.
    constants: HashMap<SymbolId, ScopeId>,
    members: Members,
}

/// From each use of a variable that a block exports, and each pattern that declares some, to that block.
pub type Members = HashMap<Span, ScopeId>;

pub fn check(program: &Program, scoping: &Scoping, source: &Source) -> Result<Members, Error> {
    let (path, blocks, uses, constants, members) = Default::default();
    let mut finder = Finder { scoping, path, blocks, uses, constants, members };
    finder.visit_program(program);
    for block in &finder.blocks {
        let is_inside = |span| block.span.contains_inclusive(span);
        let others =
            finder.blocks.iter().filter(|other| other.path == block.path && other.span != block.span);
        let exports: Vec<_> = others.flat_map(|other| &other.exports).collect();
        let namespace = block.path.join(".");
        let is_misread = |it: &&Use| {
            let declared = it.symbol.map(|symbol| scoping.symbol_span(symbol));
            let is_from_afar =
                exports.iter().any(|export| export.name == it.name) && !declared.is_some_and(is_inside);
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
    let uses = finder.uses.iter().filter_map(|it| Some((it.span, *finder.constants.get(&it.symbol?)?)));
    Ok(uses.chain(finder.members).collect())
}

impl Finder<'_> {
    fn note_constants(&mut self, statement: &Statement, block: ScopeId) {
        let Statement::ExportDeclaration(export) = statement else { return };
        let Declaration::VariableDeclaration(all) = &export.declaration else { return };
        for pattern in all.declarations.iter().map(|it| &it.id).filter(|_| !all.declare) {
            self.constants.extend(pattern.get_binding_identifiers().iter().map(|it| (it.symbol_id(), block)));
            self.members.extend((!pattern.is_binding_identifier()).then(|| (pattern.span(), block)));
        }
    }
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
            TSNamespaceDeclarationBody::TSModuleBlock(block) => {
                block.body.iter().for_each(|it| self.note_constants(it, namespace.scope_id()));
                block.body.iter().flat_map(exports).collect()
            }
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
            let symbol = reference.symbol_id();
            self.uses.push(Use { name: identifier.name.to_string(), span: identifier.span, symbol });
        }
    }
}

/// For a program whose types have been stripped. Each block is by then a function of its namespace.
pub fn qualify<'a>(allocator: &'a Allocator, program: &mut Program<'a>, members: Members) {
    Qualifier { allocator, members, parameters: HashMap::new() }.visit_program(program);
}

struct Qualifier<'a> {
    allocator: &'a Allocator,
    members: Members,
    /// The first of each function.
    parameters: HashMap<ScopeId, String>,
}

impl Qualifier<'_> {
    fn namespace_at(&self, span: Span) -> Option<&String> {
        self.parameters.get(self.members.get(&span)?)
    }
}

impl<'a> VisitMut<'a> for Qualifier<'a> {
    fn visit_function(&mut self, function: &mut Function<'a>, flags: ScopeFlags) {
        let name = function.params.items.first().and_then(|it| it.pattern.get_identifier_name());
        self.parameters.extend(function.scope_id.get().zip(name.map(|it| it.to_string())));
        walk_mut::walk_function(self, function, flags);
    }

    fn visit_function_body(&mut self, body: &mut FunctionBody<'a>) {
        walk_mut::walk_function_body(self, body);
        let mut statements = body.statements.take_in(&self.allocator).into_iter();
        while let Some(mut statement) = statements.next() {
            if let Statement::VariableDeclaration(all) = &mut statement
                && let Some(namespace) = self.namespace_at(all.declarations[0].id.span())
            {
                statement = patterns::assign_members(self.allocator, namespace, all.declarations.remove(0));
                // With this oxc copied the variables to the namespace.
                statements.next();
            }
            body.statements.push(statement);
        }
    }

    fn visit_expression(&mut self, expression: &mut Expression<'a>) {
        walk_mut::walk_expression(self, expression);
        if let Expression::Identifier(it) = expression
            && let Some(namespace) = self.namespace_at(it.span)
        {
            *expression = snippet(self.allocator, &format!("{namespace}.{}", it.name), it.span, []);
        }
    }
}
