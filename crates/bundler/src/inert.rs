//! Finds the modules that may run before they are required, since no program could tell.
//!
//! A family or a memo must be declared before the top level ends, even if only a function requires its module.

use std::collections::{BTreeMap, BTreeSet};

use hence_wire::map::Manifest;
use oxc::ast::ast::{
    Argument, Declaration, ExportDefaultDeclarationKind, Expression, ObjectPropertyKind, Program,
    PropertyKind, Statement, VariableDeclaration,
};

use crate::Error;
use crate::compile::{Compiled, Format};
use crate::resolve::HENCE;

/// Those among `name` and all that it imports which use `hence`, and are inert with all that they import.
pub fn declarers<'a>(name: &'a str, files: &'a BTreeMap<String, Compiled>) -> Vec<&'a str> {
    let declares = |name: &&str| {
        files[*name].links.imports.contains(HENCE)
            && graph(name, files).iter().all(|it| files[*it].links.is_inert)
    };
    graph(name, files).into_iter().filter(declares).collect()
}

/// Refuses an app that could never use a module which it requires, as the top level has not run its declarations.
pub fn check_declared(files: &BTreeMap<String, Compiled>, manifest: &Manifest) -> Result<(), Error> {
    let required: BTreeSet<_> = files.values().flat_map(|file| file.links.requires.values()).collect();
    let modules =
        required.into_iter().filter(|it| files.get(*it).is_some_and(|it| it.format == Format::Module));
    for name in modules.flat_map(|name| graph(name, files)) {
        let is_declared = |it: &str| manifest.families.contains_key(it) || manifest.indexes.contains_key(it);
        if let Some(family) = files[name].links.families.iter().find(|it| !is_declared(it)) {
            return Err(Error(format!(
                "{name} declares {family:?}, but the app's top level does not run that file: import it there"
            )));
        }
    }
    Ok(())
}

/// The literal names that a module's top level gives to what `hence` exports, as it makes variables.
pub fn families(program: &Program) -> Vec<String> {
    let hence = imported_from_hence(program);
    let variables = program.body.iter().filter_map(|statement| match declaration(statement)? {
        Declaration::VariableDeclaration(it) => Some(&it.declarations),
        _ => None,
    });
    let family = |value: &Expression| {
        let Expression::CallExpression(call) = value else { return None };
        let Argument::StringLiteral(name) = call.arguments.first()? else { return None };
        hence.contains(call.callee.get_identifier_reference()?.name.as_str()).then(|| name.value.to_string())
    };
    variables.flatten().filter_map(|it| family(it.init.as_ref()?)).collect()
}

fn imported_from_hence<'a>(program: &'a Program) -> BTreeSet<&'a str> {
    let imports = program.body.iter().filter_map(|statement| match statement {
        Statement::ImportDeclaration(it) if it.source.value == HENCE => it.specifiers.as_ref(),
        _ => None,
    });
    imports.flatten().map(|it| it.local().name.as_str()).collect()
}

fn graph<'a>(name: &'a str, files: &'a BTreeMap<String, Compiled>) -> BTreeSet<&'a str> {
    let (mut seen, mut wanted) = (BTreeSet::new(), vec![name]);
    while let Some(name) = wanted.pop() {
        if let Some(file) = files.get(name)
            && seen.insert(name)
        {
            wanted.extend(file.links.imports.iter().map(String::as_str));
        }
    }
    seen
}

/// Whether a module's top level only makes functions, plain data and what `hence` makes, from nothing of another's.
pub fn is_inert(program: &Program) -> bool {
    let mut names =
        Names { hence: imported_from_hence(program), own: BTreeSet::from(["undefined", "Infinity"]) };
    for statement in &program.body {
        match declaration(statement) {
            Some(Declaration::FunctionDeclaration(it)) => names.own.extend(it.name().map(|it| it.as_str())),
            Some(Declaration::VariableDeclaration(it)) => {
                let declared = it.declarations.iter().filter_map(|it| it.id.get_identifier_name());
                names.own.extend(declared.map(|it| it.as_str()));
            }
            _ => {}
        }
    }
    program.body.iter().all(|statement| match (statement, declaration(statement)) {
        (_, Some(Declaration::VariableDeclaration(it))) => names.are_inert(it),
        (_, Some(it)) => matches!(it, Declaration::FunctionDeclaration(_)),
        (Statement::ExportDefaultDeclaration(it), _) => {
            matches!(it.declaration, ExportDefaultDeclarationKind::FunctionDeclaration(_))
                || names.is_inert(it.declaration.as_expression())
        }
        _ => statement.is_module_declaration() || matches!(statement, Statement::EmptyStatement(_)),
    })
}

fn declaration<'a, 'b>(statement: &'b Statement<'a>) -> Option<&'b Declaration<'a>> {
    match statement {
        Statement::ExportDeclaration(it) => Some(&it.declaration),
        _ => statement.as_declaration(),
    }
}

struct Names<'a> {
    hence: BTreeSet<&'a str>,
    own: BTreeSet<&'a str>,
}

impl Names<'_> {
    fn are_inert(&self, variables: &VariableDeclaration) -> bool {
        !variables.kind.is_using()
            && variables.declarations.iter().all(|it| {
                it.id.is_binding_identifier() && it.init.as_ref().is_none_or(|it| self.is_inert(Some(it)))
            })
    }

    /// `None` is a spread or the like.
    fn is_inert(&self, expression: Option<&Expression>) -> bool {
        let Some(expression) = expression.map(Expression::without_parentheses) else { return false };
        match expression {
            Expression::Identifier(it) => self.own.contains(it.name.as_str()),
            Expression::ArrayExpression(it) => it.elements.iter().all(|it| self.is_inert(it.as_expression())),
            Expression::ObjectExpression(it) => it.properties.iter().all(|it| {
                matches!(it, ObjectPropertyKind::ObjectProperty(it)
                    if it.kind == PropertyKind::Init && !it.computed && self.is_inert(Some(&it.value)))
            }),
            Expression::CallExpression(it) => {
                let callee = it.callee.get_identifier_reference();
                callee.is_some_and(|it| self.hence.contains(it.name.as_str()))
                    && it.arguments.iter().all(|it| self.is_inert(it.as_expression()))
            }
            _ => expression.is_function() || is_constant(expression),
        }
    }
}

fn is_constant(expression: &Expression) -> bool {
    match expression.without_parentheses() {
        Expression::UnaryExpression(it) => is_constant(&it.argument),
        Expression::BinaryExpression(it) => is_constant(&it.left) && is_constant(&it.right),
        it => it.is_literal() || it.is_no_substitution_template(),
    }
}
