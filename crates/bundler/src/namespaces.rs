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
    CallExpression, Declaration, Expression, Function, IdentifierReference, Program, Statement,
    TSModuleBlock, TSNamespaceDeclaration, TSNamespaceDeclarationBody, TaggedTemplateExpression,
    VariableDeclaration,
};
use oxc::ast_visit::{Visit, VisitMut, walk, walk_mut};
use oxc::semantic::{ScopeFlags, ScopeId, Scoping, SymbolId};
use oxc::span::{GetSpan, Span};

use crate::Error;
use crate::compile::{Source, snippet};

/// oxc makes no member until the end of a declaration that has a pattern. So each part of an export gets its own.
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
    /// What is called, and so may be given a `this`.
    callees: Vec<Span>,
    constants: Vec<Constant>,
}

/// A variable that a block exports.
struct Constant {
    symbol: SymbolId,
    block: ScopeId,
    /// Its pattern, if it has one, and the whole declaration: it becomes a member only after that.
    too_early: Option<(Span, Span)>,
}

/// From each use of a [`Constant`] to its block.
pub type Members = HashMap<Span, ScopeId>;

pub fn check(program: &Program, scoping: &Scoping, source: &Source) -> Result<Members, Error> {
    let (path, blocks, uses, callees, constants) = Default::default();
    let mut finder = Finder { scoping, path, blocks, uses, callees, constants };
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
    members(&finder, source)
}

fn members(finder: &Finder, source: &Source) -> Result<Members, Error> {
    let mut members = Members::new();
    for Use { name, span, symbol } in &finder.uses {
        let Some(constant) = finder.constants.iter().find(|it| *symbol == Some(it.symbol)) else { continue };
        let is_called = constant.too_early.is_some() && finder.callees.contains(span);
        // A call in the initialiser is left for later, or finds nothing under `tsc` either.
        let too_early = constant.too_early.map(|(pattern, whole)| if is_called { pattern } else { whole });
        if !too_early.is_some_and(|it| it.contains_inclusive(*span)) {
            members.insert(*span, constant.block);
        } else if is_called {
            let problem =
                format!("`{name}` is called within the declaration that exports it: export it by itself");
            return Err(source.error(span.start, &problem));
        }
    }
    Ok(members)
}

fn constants(statement: &Statement, block: ScopeId) -> Vec<Constant> {
    let Statement::ExportDeclaration(export) = statement else { return Vec::new() };
    let Declaration::VariableDeclaration(all) = &export.declaration else { return Vec::new() };
    let destructured = all.declarations.iter().find(|it| !it.id.is_binding_identifier());
    let too_early = destructured.map(|it| (it.id.span(), it.span));
    let names = all.declarations.iter().flat_map(|it| it.id.get_binding_identifiers());
    names.filter(|_| !all.declare).map(|it| Constant { symbol: it.symbol_id(), block, too_early }).collect()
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
                self.constants.extend(block.body.iter().flat_map(|it| constants(it, namespace.scope_id())));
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

    fn visit_call_expression(&mut self, call: &CallExpression<'a>) {
        self.callees.push(call.callee.get_inner_expression().span());
        walk::walk_call_expression(self, call);
    }

    fn visit_tagged_template_expression(&mut self, call: &TaggedTemplateExpression<'a>) {
        self.callees.push(call.tag.get_inner_expression().span());
        walk::walk_tagged_template_expression(self, call);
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

impl<'a> VisitMut<'a> for Qualifier<'a> {
    fn visit_function(&mut self, function: &mut Function<'a>, flags: ScopeFlags) {
        let name = function.params.items.first().and_then(|it| it.pattern.get_identifier_name());
        self.parameters.extend(function.scope_id.get().zip(name.map(|it| it.to_string())));
        walk_mut::walk_function(self, function, flags);
    }

    fn visit_expression(&mut self, expression: &mut Expression<'a>) {
        walk_mut::walk_expression(self, expression);
        if let Expression::Identifier(it) = expression
            && let Some(namespace) = self.members.get(&it.span).and_then(|block| self.parameters.get(block))
        {
            *expression = snippet(self.allocator, &format!("{namespace}.{}", it.name), it.span, []);
        }
    }
}
