//! Finds what a file imports, and rewrites each import to the name of the module that it means.

use std::collections::{BTreeMap, BTreeSet};

use oxc::allocator::{Allocator, TakeIn};
use oxc::ast::ast::{
    Argument, AssignmentExpression, CallExpression, ExportAllDeclaration, ExportFromDeclaration, Expression,
    ImportDeclaration, ImportDeclarationSpecifier, ObjectPropertyKind, Program, StaticMemberExpression,
    StringLiteral, VariableDeclarator,
};
use oxc::ast::builder::AstBuilder;
use oxc::ast_visit::{VisitMut, walk_mut};
use oxc::semantic::{Scoping, SemanticBuilder};
use oxc::span::GetSpan;

use crate::commonjs::{MODULE_REQUIRE, json_keys, node_face, quote, throw_not_found};
use crate::compile::{Format, Source, snippet};
use crate::resolve::Resolver;
use crate::{Error, inert, stars, unbundled};

/// A file's ties to others.
#[derive(Default)]
pub struct Links {
    pub imports: BTreeSet<String>,
    /// From what is passed to `require` to the module that it means.
    pub requires: BTreeMap<String, String>,
    /// How often `require` is mentioned, other than in a call with a literal name or in a `typeof`.
    pub other_requires: isize,
    /// Whether it has an `import()` of a computed name.
    pub computes_imports: bool,
    /// Whether it is an ES module whose own top level [neither has nor sees effects](inert::is_inert).
    pub is_inert: bool,
    /// The [families](inert::families) that its top level can be seen to declare.
    pub families: Vec<String>,
    /// Those of `exports`, `require` and `module` that its top level declares with `var`.
    pub redeclared: Vec<&'static str>,
    /// The CommonJS files among its imports that it sees as Node would.
    pub node_faces: BTreeSet<String>,
    pub uses: Vec<Use>,
    /// The modules of its `export *`s.
    pub stars: BTreeSet<String>,
    /// What an ES module exports besides.
    pub own_exports: BTreeSet<String>,
    /// The modules of which it may use names that it does not spell: by `import *`, `export *` or `import()`.
    pub taken_whole: BTreeSet<String>,
    /// The JSON files for which a plain object stands in, and which so are not among those.
    pub json_namespaces: BTreeSet<String>,
    /// What a CommonJS or JSON file can be seen to export.
    pub exports: BTreeSet<String>,
    /// The modules whose exports it can be seen to pass on, in the ways that Node knows.
    pub reexports: BTreeSet<String>,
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
    as_node: &BTreeSet<String>,
    resolver: &Resolver,
    source: &Source,
) -> Result<Links, Error> {
    let (links, namespaces, variables) = Default::default();
    // Afresh, now that there are no declarations of types.
    let scoping = SemanticBuilder::new().build(program).semantic.into_scoping();
    let mut scanner = Scanner {
        allocator,
        scoping,
        format,
        as_node,
        resolver,
        source,
        links,
        namespaces,
        variables,
        error: None,
    };
    scanner.visit_program(program);
    scanner.links.own_exports = stars::own_exports(program);
    let is_var = |name: &&str| {
        let symbol = scanner.scoping.get_root_binding((*name).into());
        symbol.is_some_and(|it| scanner.scoping.symbol_flags(it).is_function_scoped_declaration())
    };
    scanner.links.redeclared = ["exports", "require", "module"].into_iter().filter(is_var).collect();
    scanner.links.is_inert = format == Format::Module && inert::is_inert(program);
    scanner.links.families = inert::families(program);
    scanner.error.map_or(Ok(scanner.links), Err)
}

struct Scanner<'a, 'b> {
    allocator: &'a Allocator,
    scoping: Scoping,
    format: Format,
    as_node: &'b BTreeSet<String>,
    resolver: &'b Resolver,
    source: &'b Source<'b>,
    links: Links,
    /// From each `import * as name` to its module.
    namespaces: BTreeMap<String, String>,
    /// The same for each `var name = require(..)`.
    variables: BTreeMap<String, String>,
    error: Option<Error>,
}

impl<'a> Scanner<'a, '_> {
    fn face(&mut self, module: &str) -> String {
        if !self.as_node.contains(module) {
            return module.into();
        }
        self.links.node_faces.insert(module.into());
        node_face(module)
    }

    fn rewrite(&mut self, specifier: &mut StringLiteral<'a>) -> Result<String, Error> {
        self.check_unmapped(&specifier.value, specifier.span.start);
        let resolved = self.resolver.import(self.source.name, &specifier.value);
        let module = resolved.map_err(|problem| self.source.error(specifier.span.start, &problem))?;
        (specifier.value, specifier.raw) = (self.allocator.alloc_str(&self.face(&module)).into(), None);
        self.links.imports.insert(module.clone());
        Ok(module)
    }

    fn import(&mut self, specifier: &mut StringLiteral<'a>) -> String {
        self.rewrite(specifier).unwrap_or_else(|error| {
            self.error.get_or_insert(error);
            String::new()
        })
    }

    fn check_unmapped(&mut self, specifier: &str, offset: u32) {
        if let Err(problem) = self.resolver.check_unmapped(self.source.name, specifier) {
            self.error.get_or_insert(self.source.error(offset, &problem));
        }
    }

    fn note_use(&mut self, module: &str, name: &str, at: &impl GetSpan) {
        let line = self.source.line(at.span().start);
        self.links.uses.push(Use { module: module.into(), name: name.into(), line });
    }

    /// Whether it is `object.property`, and the file declares no such object.
    fn is_global_member(&self, expression: &Expression, object: &str, property: &str) -> bool {
        let variable = expression.get_member_expr().and_then(|it| it.object().get_identifier_reference());
        expression.is_specific_member_access(object, property)
            && variable.is_some_and(|it| self.scoping.get_reference(it.reference_id()).symbol_id().is_none())
    }

    fn is_require(&self, callee: &Expression) -> bool {
        callee.is_specific_id("require") || self.is_global_member(callee, "module", "require")
    }

    /// The module that `expression` gives, if it is a `require` of a literal name, or a variable that holds one.
    fn required(&self, expression: &Expression) -> Option<String> {
        match expression {
            Expression::Identifier(it) => self.variables.get(it.name.as_str()).cloned(),
            Expression::CallExpression(call)
                if self.format == Format::CommonJs && self.is_require(&call.callee) =>
            {
                self.resolver
                    .require(self.source.name, literal(call.arguments.first()?.as_expression()?)?)
                    .ok()
            }
            _ => None,
        }
    }

    /// Takes what is assigned to `module.exports`.
    fn note_exports(&mut self, all: &Expression) {
        let Expression::ObjectExpression(object) = all else { return self.note_reexport(all) };
        for property in &object.properties {
            match property {
                ObjectPropertyKind::ObjectProperty(it) => {
                    self.links.exports.extend(it.key.static_name().map(String::from))
                }
                ObjectPropertyKind::SpreadProperty(it) => self.note_reexport(&it.argument),
            }
        }
    }

    fn note_reexport(&mut self, expression: &Expression) {
        self.links.reexports.extend(self.required(expression));
    }

    /// The code that stands for `expression`, if it is a `require.resolve` of a literal name.
    fn resolved(&self, expression: &Expression) -> Option<String> {
        let Expression::CallExpression(call) = expression else { return None };
        let [name] = &call.arguments[..] else { return None };
        if self.format == Format::Module || !self.is_global_member(&call.callee, "require", "resolve") {
            return None;
        }
        Some(match self.resolver.require(self.source.name, literal(name.as_expression()?)?) {
            Ok(module) => quote(&format!("/{module}")),
            Err(problem) => format!("(() => {{ {} }})()", throw_not_found(&quote(&problem))),
        })
    }

    /// Like a `require`, it may be on a path that is never taken, and fails only if it runs.
    fn dynamic_import(&mut self, expression: &mut Expression<'a>) {
        let Expression::ImportExpression(import) = expression else { return };
        let Some(specifier) = literal(&import.source) else {
            self.links.computes_imports = true;
            let text = unbundled::checked_import(self.resolver, self.source.name);
            *expression =
                snippet(self.allocator, &text, import.span, [import.source.take_in(&self.allocator)]);
            return;
        };
        self.check_unmapped(specifier, import.span.start);
        if let Ok(module) = self.resolver.import(self.source.name, specifier) {
            let text = if module.ends_with(".json") {
                self.links.json_namespaces.insert(module.clone());
                format!("import({}).then((it) => it.default)", quote(&json_keys(&module)))
            } else {
                self.links.taken_whole.insert(module.clone());
                format!("import({})", quote(&self.face(&module)))
            };
            *expression = snippet(self.allocator, &text, import.span, []);
            self.links.imports.insert(module);
        }
    }
}

fn literal<'a>(expression: &Expression<'a>) -> Option<&'a str> {
    match expression.without_parentheses() {
        Expression::StringLiteral(literal) => Some(literal.value.as_str()),
        Expression::TemplateLiteral(template) => template.single_quasi().map(|text| text.as_str()),
        _ => None,
    }
}

/// What a call passes on all the exports of, if it is one that TypeScript or Babel makes of an `export *`.
fn starred<'a, 'b>(call: &'b CallExpression<'a>, source: &Source) -> Option<&'b Expression<'a>> {
    let call = match (call.callee_name()?, call.callee.get_member_expr().map(|it| it.object())) {
        ("__exportStar" | "__export", _) => call,
        ("forEach", Some(Expression::CallExpression(keys)))
            if keys.callee.is_specific_member_access("Object", "keys")
                && call.span.source_text(source.text).contains("exports") =>
        {
            keys
        }
        _ => return None,
    };
    call.arguments.first()?.as_expression()
}

fn is_exports(expression: &Expression) -> bool {
    expression.is_specific_id("exports") || expression.is_specific_member_access("module", "exports")
}

impl<'a> VisitMut<'a> for Scanner<'a, '_> {
    fn visit_import_declaration(&mut self, import: &mut ImportDeclaration<'a>) {
        let module = self.import(&mut import.source);
        import.with_clause = None;
        if let Some([all]) = import.specifiers.as_mut().map(|it| &mut it[..])
            && let ImportDeclarationSpecifier::ImportNamespaceSpecifier(it) = all
            && module.ends_with(".json")
        {
            let builder = &AstBuilder::new(self.allocator);
            *all =
                ImportDeclarationSpecifier::new_import_default_specifier(it.span, it.local.clone(), builder);
            import.source.value = self.allocator.alloc_str(&json_keys(&module)).into();
            self.links.json_namespaces.insert(module);
            return;
        }
        for specifier in import.specifiers.iter().flatten() {
            match specifier {
                ImportDeclarationSpecifier::ImportSpecifier(it) => {
                    self.note_use(&module, &it.imported.name(), specifier);
                }
                ImportDeclarationSpecifier::ImportDefaultSpecifier(_) => {
                    self.note_use(&module, "default", specifier)
                }
                ImportDeclarationSpecifier::ImportNamespaceSpecifier(it) => {
                    self.links.taken_whole.insert(module.clone());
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
        self.links.taken_whole.insert(module.clone());
        if export.exported.is_none() {
            self.links.stars.insert(module);
        }
    }

    fn visit_variable_declarator(&mut self, variable: &mut VariableDeclarator<'a>) {
        let module = variable.init.as_ref().and_then(|value| self.required(value));
        self.variables.extend(variable.id.get_identifier_name().map(|name| name.to_string()).zip(module));
        walk_mut::walk_variable_declarator(self, variable);
    }

    /// Packages ask this without checking that there is a `process`.
    fn visit_expression(&mut self, expression: &mut Expression<'a>) {
        if let Some(code) = self.resolved(expression) {
            *expression = snippet(self.allocator, &code, expression.span(), []);
        }
        self.links.other_requires += match &*expression {
            Expression::Identifier(it) if it.name == "require" => 1,
            Expression::UnaryExpression(it) if it.argument.is_specific_id("require") => -1,
            _ => 0,
        };
        if let Expression::StaticMemberExpression(member) = expression
            && member.property.name == "NODE_ENV"
            && self.is_global_member(&member.object, "process", "env")
        {
            *expression = snippet(self.allocator, "'production'", member.span, []);
        }
        walk_mut::walk_expression(self, expression);
        self.dynamic_import(expression);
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
            [argument] if self.is_require(&call.callee) => {
                let specifier = argument.as_expression().and_then(literal);
                self.links.other_requires -= isize::from(specifier.is_some());
                if let Some(specifier) = specifier
                    && let Ok(module) = self.resolver.require(self.source.name, specifier)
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
            _ => starred(call, self.source).into_iter().for_each(|it| self.note_reexport(it)),
        }
        // Only a call has it. A package that asks whether it is there would go on to require parts of Node.
        if self.format == Format::CommonJs && self.is_global_member(&call.callee, "module", "require") {
            self.links.other_requires += 1;
            call.callee = snippet(self.allocator, MODULE_REQUIRE, call.callee.span(), []);
        }
        walk_mut::walk_call_expression(self, call);
    }

    fn visit_assignment_expression(&mut self, assignment: &mut AssignmentExpression<'a>) {
        if let Some(target) = assignment.left.as_member_expression() {
            if is_exports(target.object()) {
                self.links.exports.extend(target.static_property_name().map(String::from));
            } else if target.is_specific_member_access("module", "exports") {
                self.note_exports(&assignment.right);
            }
        }
        walk_mut::walk_assignment_expression(self, assignment);
    }
}
