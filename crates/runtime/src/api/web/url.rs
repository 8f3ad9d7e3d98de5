//! `URL` and `URLSearchParams`, by the [URL Standard](https://url.spec.whatwg.org). The parser is Ada, which is Node's.

use ada_url::Url;

use super::{Arguments, Group};
use crate::quickjs::{Attempt, Js};

pub const GROUP: Group = Group {
    globals: &["URL", "URLSearchParams"],
    script: include_str!("url.js"),
    natives: &[
        ("canParse", |it| Ok(Js::boolean(parse(it)?.is_some()))),
        ("parse", |it| parse(it)?.map_or(Ok(Js::NULL), |url| parts(it, &url))),
        ("change", change),
        ("parseQuery", parse_query),
        ("printQuery", print_query),
    ],
};

/// The text of an argument, if there is room for it with every byte escaped.
fn escapable(arguments: &Arguments, index: usize) -> Attempt<String> {
    let text = arguments.text(index)?;
    arguments.admit(4 * text.len()).map(|()| text)
}

/// `(text, base)`
fn parse(arguments: &Arguments) -> Attempt<Option<Url>> {
    let text = escapable(arguments, 0)?;
    Ok(match arguments.get(1).type_of() {
        crate::quickjs::Type::Undefined => Url::parse(text, None).ok(),
        _ => Url::parse(text, Some(&escapable(arguments, 1)?)).ok(),
    })
}

/// In the order of `PARTS` in the script.
fn parts(arguments: &Arguments, url: &Url) -> Attempt<Js> {
    let (vm, origin) = (&arguments.engine.vm, url.origin());
    #[rustfmt::skip]
    let parts = [
        url.href(), url.protocol(), url.username(), url.password(), url.host(), url.hostname(), url.port(),
        url.pathname(), url.search(), url.hash(), &origin,
    ];
    vm.array_of(parts.map(|part| vm.string(part)))
}

/// `(href, part, value)` gives the new parts. A value that a part cannot have changes nothing.
fn change(arguments: &Arguments) -> Attempt<Js> {
    let Ok(mut url) = Url::parse(arguments.text(0)?, None) else { return Ok(Js::NULL) };
    let text = escapable(arguments, 2)?;
    let value = Some(&*text);
    match &*arguments.text(1)? {
        "protocol" => _ = url.set_protocol(&text),
        "username" => _ = url.set_username(value),
        "password" => _ = url.set_password(value),
        "host" => _ = url.set_host(value),
        "hostname" => _ = url.set_hostname(value),
        "port" => _ = url.set_port(value),
        "pathname" => _ = url.set_pathname(value),
        "search" => url.set_search(value),
        _ => url.set_hash(value),
    }
    parts(arguments, &url)
}

fn parse_query(arguments: &Arguments) -> Attempt<Js> {
    let vm = &arguments.engine.vm;
    vm.array_of(form_urlencoded::parse(arguments.text(0)?.as_bytes()).map(|(name, value)| {
        vm.check_time()?;
        vm.array_of([vm.string(&name), vm.string(&value)])
    }))
}

fn print_query(arguments: &Arguments) -> Attempt<Js> {
    let (vm, pairs) = (&arguments.engine.vm, arguments.get(0));
    let mut query = String::new();
    for at in 0..vm.length(pairs)? {
        let pair = vm.element(pairs, at)?;
        let half = |index| arguments.text_of(vm.element(pair.get(), index)?.get());
        form_urlencoded::Serializer::new(&mut query).append_pair(&half(0)?, &half(1)?);
        // Many pairs may share one long string.
        arguments.admit(query.len())?;
    }
    vm.string(&query)
}
