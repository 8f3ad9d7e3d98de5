//! One file: parsed, checked, stripped of its types, and printed with a map back to its lines.

use std::collections::BTreeMap;
use std::collections::BTreeSet;
use std::path::Path;

use hence_wire::message::invoke::{Mapping, Module};
use oxc::allocator::Allocator;
use oxc::ast::ast::{Argument, Expression, TemplateElement};
use oxc::ast_visit::VisitMut;
use oxc::codegen::{Codegen, CodegenOptions, CodegenReturn, CommentOptions};
use oxc::diagnostics::{OxcDiagnostic, Severity};
use oxc::parser::{ParseOptions, Parser};
use oxc::semantic::SemanticBuilder;
use oxc::span::{SourceType, Span};
use oxc::transformer::{TransformOptions, Transformer};
use serde::de::IgnoredAny;

use crate::literals::Literals;
use crate::resolve::{NOTHING, Resolver};
use crate::scan::{self, Links};
use crate::{Error, classes, enums, names, namespaces};

#[derive(Clone, Copy, PartialEq)]
pub enum Format {
    Module,
    CommonJs,
}

pub struct Compiled {
    pub module: Module,
    pub format: Format,
    pub links: Links,
}

/// A file's name and text.
pub struct Source<'a> {
    pub name: &'a str,
    pub text: &'a str,
    line_starts: Vec<usize>,
}

impl<'a> Source<'a> {
    pub fn new(name: &'a str, text: &'a str) -> Source<'a> {
        let line_starts = [0].into_iter().chain(text.match_indices('\n').map(|(at, _)| at + 1)).collect();
        Source { name, text, line_starts }
    }

    pub fn line(&self, offset: u32) -> usize {
        self.line_starts.partition_point(|start| *start <= offset as usize)
    }

    pub fn error(&self, offset: u32, message: &str) -> Error {
        Error(format!("{}:{}: {}", self.name, self.line(offset), message.replace('\n', " ")))
    }

    fn check(&self, diagnostics: &[OxcDiagnostic]) -> Result<(), Error> {
        self.refuse(diagnostics.iter().find(|it| it.severity == Severity::Error))
    }

    fn refuse(&self, diagnostic: Option<&OxcDiagnostic>) -> Result<(), Error> {
        let Some(error) = diagnostic else { return Ok(()) };
        let label = error.labels.iter().find(|label| label.primary()).or(error.labels.first());
        Err(self.error(label.map_or(0, |label| label.offset()), &error.message))
    }
}

/// Its imports of the files in `as_node` get [the face that Node gives](crate::commonjs::for_node).
pub fn compile(
    resolver: &Resolver,
    name: &str,
    as_node: &BTreeSet<String>,
    literals: &mut Literals,
) -> Result<Compiled, Error> {
    let text = match name {
        NOTHING => "{}".into(),
        _ => std::fs::read_to_string(resolver.path(name))
            .map_err(|error| Error(format!("cannot read {name}: {error}")))?,
    };
    let text = crate::mends::mend(name, &text);
    let source = Source::new(name, text.trim_start_matches('\u{feff}'));
    let source_type = match name.rsplit('.').next() {
        Some("json") => return json(&source),
        Some("ts" | "mts") => SourceType::ts().with_module(true),
        Some("mjs") => SourceType::mjs(),
        Some("js" | "cjs") => SourceType::unambiguous(),
        _ => return Err(Error(format!("{name} is not TypeScript, JavaScript or JSON"))),
    };
    script(resolver, &source, source_type, as_node, literals)
}

fn json(source: &Source) -> Result<Compiled, Error> {
    serde_json::from_str::<IgnoredAny>(source.text)
        .map_err(|error| Error(format!("{}:{}: {error}", source.name, error.line())))?;
    let code = format!("module.exports = JSON.parse({});", crate::commonjs::quote(source.text));
    let module = Module { name: source.name.into(), code, mappings: Vec::new() };
    let members: BTreeMap<String, IgnoredAny> = serde_json::from_str(source.text).unwrap_or_default();
    let links = Links { exports: members.into_keys().collect(), ..Links::default() };
    Ok(Compiled { module, format: Format::CommonJs, links })
}

fn script(
    resolver: &Resolver,
    source: &Source,
    source_type: SourceType,
    as_node: &BTreeSet<String>,
    literals: &mut Literals,
) -> Result<Compiled, Error> {
    let allocator = Allocator::default();
    let options =
        ParseOptions { allow_return_outside_function: !source_type.is_module(), ..Default::default() };
    let parsed = Parser::new(&allocator, source.text, source_type).with_options(options).parse();
    source.check(&parsed.diagnostics)?;
    let mut program = parsed.program;
    program.hashbang = None;
    let format = if program.source_type.is_module() { Format::Module } else { Format::CommonJs };

    classes::refuse_decorators(&program, source)?;
    names::keep_anonymous(&allocator, &mut program);
    if source_type.is_typescript() {
        classes::drop_declared_fields(&mut program);
        enums::defer_powers(&allocator, &mut program);
        namespaces::split_declarations(&allocator, &mut program);
    }
    let analysed = SemanticBuilder::new_compiler().with_enum_eval(true).build(&program);
    source.check(&analysed.diagnostics)?;
    let scoping = analysed.semantic.into_scoping();
    // A file with no imports or exports of either kind is what its package says.
    let is_commonjs = |name: &str| ["module", "exports", "require"].contains(&name);
    if format == Format::CommonJs
        && source.name.ends_with(".js")
        && !scoping.root_unresolved_references().keys().any(|name| is_commonjs(name))
        && resolver.is_in_module_package(source.name)
    {
        return script(resolver, source, SourceType::mjs(), as_node, literals);
    }
    if source_type.is_typescript() {
        let members = namespaces::check(&program, &scoping, source)?;
        let computed = enums::find_computed(&program, &scoping, source)?;
        let options = transform(resolver, source);
        classes::check(&program, options.assumptions.set_public_class_fields, source)?;
        let transformer = Transformer::new(&allocator, Path::new(source.name), &options);
        // It only warns of what it compiles wrongly.
        source.refuse(transformer.build_with_scoping(scoping, &mut program).diagnostics.first())?;
        enums::mend(&allocator, &mut program, &computed);
        namespaces::qualify(&allocator, &mut program, members);
    }
    let links = scan::scan(&allocator, &mut program, format, as_node, resolver, source)?;
    // A package has many literals that never run, and each would add to the time that loading takes.
    let is_own = format == Format::Module
        && !source.name.contains("node_modules/")
        && !source.text.contains("__literal");
    let prelude = if is_own { literals.rewrite(&allocator, &mut program) } else { String::new() };

    let options = CodegenOptions {
        comments: CommentOptions::disabled(),
        source_map_path: Some(source.name.into()),
        ..CodegenOptions::default()
    };
    let mut templates = RawTemplates::new(&allocator, source);
    templates.visit_program(&mut program);
    let printed = Codegen::new().with_options(options).build(&program);
    let mappings = mappings(&printed, prelude.lines().count() as u32);
    let module = Module {
        name: source.name.into(),
        mappings,
        code: prelude + &printed.code.replace(&templates.mark, "</"),
    };
    Ok(Compiled { module, format, links })
}

fn transform(resolver: &Resolver, source: &Source) -> TransformOptions {
    let mut options = TransformOptions::default();
    let assigns = !source.name.contains("node_modules/") && resolver.assigns_class_fields(source.name);
    options.assumptions.set_public_class_fields = assigns;
    options.typescript.remove_class_fields_without_initializer = assigns;
    options
}

/// Generated code, which stands for the source at `span`. If it is a call, it is given `arguments` after its own.
pub fn snippet<'a>(
    allocator: &'a Allocator,
    text: &str,
    span: Span,
    arguments: impl IntoIterator<Item = Expression<'a>>,
) -> Expression<'a> {
    struct Place(Span);
    impl VisitMut<'_> for Place {
        fn visit_span(&mut self, span: &mut Span) {
            *span = self.0;
        }
    }
    let parsed = Parser::new(allocator, allocator.alloc_str(text), SourceType::mjs()).parse_expression();
    let mut expression = parsed.unwrap_or_else(|_| unreachable!("{text} is an expression"));
    Place(span).visit_expression(&mut expression);
    if let Expression::CallExpression(call) = &mut expression {
        call.arguments.extend(arguments.into_iter().map(Argument::from));
    }
    expression
}

/// The printer writes `</script` as `<\/script`, which is another text to a template's tag. So a mark stands for `</`
/// there until the code has been printed. It has a NUL, which the printer escapes in any string.
struct RawTemplates<'a> {
    allocator: &'a Allocator,
    mark: String,
}

impl<'a> RawTemplates<'a> {
    fn new(allocator: &'a Allocator, source: &Source) -> RawTemplates<'a> {
        let mark = (0..).map(|number| format!("<\0{number}>")).find(|mark| !source.text.contains(mark));
        RawTemplates { allocator, mark: mark.expect("a text is finite") }
    }
}

impl<'a> VisitMut<'a> for RawTemplates<'a> {
    fn visit_template_element(&mut self, element: &mut TemplateElement<'a>) {
        element.value.raw = self.allocator.alloc_str(&element.value.raw.replace("</", &self.mark)).into();
    }
}

/// A source map counts columns in UTF-16's units, and the engine in bytes.
fn bytes_before(line: &str, column: u32) -> u32 {
    if line.is_ascii() {
        return column;
    }
    let units = line.char_indices().flat_map(|(at, letter)| std::iter::repeat_n(at, letter.len_utf16()));
    units.chain([line.len()]).nth(column as usize).map_or(column, |at| at as u32)
}

/// Only the places where the source line changes.
fn mappings(printed: &CodegenReturn, lines_before: u32) -> Vec<Mapping> {
    let tokens = printed.map.iter().flat_map(|map| map.get_tokens());
    let mut places =
        Vec::from_iter(tokens.map(|it| (it.get_dst_line(), it.get_dst_col(), it.get_src_line())));
    places.dedup_by_key(|&mut (line, _, source_line)| (line, source_line));
    let lines = Vec::from_iter(printed.code.lines());
    let mut mappings = Vec::from_iter(places.into_iter().map(|(line, column, source_line)| Mapping {
        line: lines_before + line + 1,
        column: bytes_before(lines.get(line as usize).unwrap_or(&""), column) + 1,
        source_line: source_line + 1,
    }));
    // The engine may point at the indentation before a statement.
    for line in mappings.chunk_by_mut(|a, b| a.line == b.line) {
        line[0].column = 0;
    }
    mappings
}
