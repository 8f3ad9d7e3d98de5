//! Finds what a file imports, and rewrites each import to the name of the module that it means.

use std::collections::{BTreeMap, BTreeSet};

use oxc::allocator::Allocator;
use oxc::ast::ast::{
    Argument, AssignmentExpression, CallExpression, ExportAllDeclaration, ExportFromDeclaration, Expression,
    ImportDeclaration, ImportDeclarationSpecifier, ImportExpression, Program, StaticMemberExpression,
    StringLiteral,
};
use oxc::ast_visit::{VisitMut, walk_mut};
use oxc::parser::Parser;
use oxc::semantic::{Scoping, SemanticBuilder};
use oxc::span::{GetSpan, GetSpanMut, SourceType};

use crate::Error;
use crate::compile::{Format, Source};
use crate::resolve::Resolver;

/// A file's ties to others.
#[derive(Default)]
pub struct Links {
    pub imports: BTreeSet<String>,
    /// From what is passed to `require` to the module that it means.
    pub requires: BTreeMap<String, String>,
    /// How often `require` is mentioned, other than in a call with a literal name or in a `typeof`.
    pub other_requires: isize,
    pub uses: Vec<Use>,
    /// The modules of its `export *`s.
    pub stars: BTreeSet<String>,
    /// What a CommonJS file can be seen to export.
    pub exports: BTreeSet<String>,
}

/// A name that is taken from another module.
pub struct Use {
    pub module: String,
    pub name: String,
    pub line: usize,
}

pub fn scan<'a>(
    allocator: &'a Allocator,
    program: &mut Program<'a>,
    format: Format,
    resolver: &Resolver,
    source: &Source,
) -> Result<Links, Error> {
    let (links, namespaces) = Default::default();
    // Afresh, now that there are no declarations of types.
    let scoping = SemanticBuilder::new().build(program).semantic.into_scoping();
    let mut scanner =
        Scanner { allocator, scoping, format, resolver, source, links, namespaces, error: None };
    scanner.visit_program(program);
    scanner.error.map_or(Ok(scanner.links), Err)
}

struct Scanner<'a, 'b> {
    allocator: &'a Allocator,
    scoping: Scoping,
    format: Format,
    resolver: &'b Resolver,
    source: &'b Source<'b>,
    links: Links,
    /// From each `import * as name` to its module.
    namespaces: BTreeMap<String, String>,
    error: Option<Error>,
}

impl<'a> Scanner<'a, '_> {
    fn rewrite(&mut self, specifier: &mut StringLiteral<'a>) -> Result<String, Error> {
        let resolved = self.resolver.import(self.source.name, &specifier.value);
        let module = resolved.map_err(|problem| self.source.error(specifier.span.start, &problem))?;
        (specifier.value, specifier.raw) = (self.allocator.alloc_str(&module).into(), None);
        self.links.imports.insert(module.clone());
        Ok(module)
    }

    fn import(&mut self, specifier: &mut StringLiteral<'a>) -> String {
        self.rewrite(specifier).unwrap_or_else(|error| {
            self.error.get_or_insert(error);
            String::new()
        })
    }

    fn note_use(&mut self, module: &str, name: &str, at: &impl GetSpan) {
        let line = self.source.line(at.span().start);
        self.links.uses.push(Use { module: module.into(), name: name.into(), line });
    }
}

fn is_exports(expression: &Expression) -> bool {
    expression.is_specific_id("exports") || expression.is_specific_member_access("module", "exports")
}

impl<'a> VisitMut<'a> for Scanner<'a, '_> {
    fn visit_import_declaration(&mut self, import: &mut ImportDeclaration<'a>) {
        let module = self.import(&mut import.source);
        import.with_clause = None;
        for specifier in import.specifiers.iter().flatten() {
            match specifier {
                ImportDeclarationSpecifier::ImportSpecifier(it) => {
                    self.note_use(&module, &it.imported.name(), specifier);
                }
                ImportDeclarationSpecifier::ImportDefaultSpecifier(_) => {
                    self.note_use(&module, "default", specifier)
                }
                ImportDeclarationSpecifier::ImportNamespaceSpecifier(it) => {
                    self.namespaces.insert(it.local.name.to_string(), module.clone());
                }
            }
        }
    }

    fn visit_export_from_declaration(&mut self, export: &mut ExportFromDeclaration<'a>) {
        let module = self.import(&mut export.source);
        export.with_clause = None;
        for specifier in &export.specifiers {
            self.note_use(&module, &specifier.local.name(), specifier);
        }
    }

    fn visit_export_all_declaration(&mut self, export: &mut ExportAllDeclaration<'a>) {
        let module = self.import(&mut export.source);
        export.with_clause = None;
        if export.exported.is_none() {
            self.links.stars.insert(module);
        }
    }

    /// Like a `require`, it may be on a path that is never taken, and fails only if it runs.
    fn visit_import_expression(&mut self, import: &mut ImportExpression<'a>) {
        if let Expression::StringLiteral(specifier) = &mut import.source {
            _ = self.rewrite(specifier);
            import.options = None;
        }
        walk_mut::walk_import_expression(self, import);
    }

    /// Packages ask this without checking that there is a `process`.
    fn visit_expression(&mut self, expression: &mut Expression<'a>) {
        self.links.other_requires += match &*expression {
            Expression::Identifier(it) if it.name == "require" => 1,
            Expression::UnaryExpression(it) if it.argument.is_specific_id("require") => -1,
            _ => 0,
        };
        if let Expression::StaticMemberExpression(member) = expression
            && member.property.name == "NODE_ENV"
            && member.object.is_specific_member_access("process", "env")
            && let Some(process) =
                member.object.get_member_expr().and_then(|it| it.object().get_identifier_reference())
            && self.scoping.get_reference(process.reference_id()).symbol_id().is_none()
            && let Ok(mut answer) =
                Parser::new(self.allocator, "'production'", SourceType::mjs()).parse_expression()
        {
            *answer.span_mut() = member.span;
            *expression = answer;
        }
        walk_mut::walk_expression(self, expression);
    }

    fn visit_static_member_expression(&mut self, member: &mut StaticMemberExpression<'a>) {
        let object = member.object.get_identifier_reference();
        if let Some(module) = object.and_then(|object| self.namespaces.get(object.name.as_str())).cloned() {
            self.note_use(&module, &member.property.name, &member.property);
        }
        walk_mut::walk_static_member_expression(self, member);
    }

    fn visit_call_expression(&mut self, call: &mut CallExpression<'a>) {
        match &call.arguments[..] {
            _ if self.format == Format::Module => {}
            [argument] if call.callee.is_specific_id("require") => {
                let specifier = match argument {
                    Argument::StringLiteral(literal) => Some(literal.value),
                    Argument::TemplateLiteral(template) => template.single_quasi(),
                    _ => None,
                };
                self.links.other_requires -= isize::from(specifier.is_some());
                if let Some(specifier) = specifier
                    && let Ok(module) = self.resolver.require(self.source.name, &specifier)
                {
                    self.links.requires.insert(specifier.to_string(), module);
                }
            }
            [object, Argument::StringLiteral(name), _]
                if call.callee.is_specific_member_access("Object", "defineProperty")
                    && object.as_expression().is_some_and(is_exports) =>
            {
                self.links.exports.insert(name.value.to_string());
            }
            _ => {}
        }
        walk_mut::walk_call_expression(self, call);
    }

    fn visit_assignment_expression(&mut self, assignment: &mut AssignmentExpression<'a>) {
        if let Some(target) = assignment.left.as_member_expression() {
            if is_exports(target.object()) {
                self.links.exports.extend(target.static_property_name().map(String::from));
            } else if target.is_specific_member_access("module", "exports")
                && let Expression::ObjectExpression(object) = &assignment.right
            {
                let names = object.properties.iter().filter_map(|it| it.as_property()?.key.static_name());
                self.links.exports.extend(names.map(String::from));
            }
        }
        walk_mut::walk_assignment_expression(self, assignment);
    }
}
