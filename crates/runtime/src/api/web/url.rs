//! `URL` and `URLSearchParams`, by the [URL Standard](https://url.spec.whatwg.org).

use url::{Url, form_urlencoded, quirks};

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
        crate::quickjs::Type::Undefined => Url::parse(&text).ok(),
        _ => Url::parse(&escapable(arguments, 1)?).and_then(|base| base.join(&text)).ok(),
    })
}

/// In the order of `PARTS` in the script.
fn parts(arguments: &Arguments, url: &Url) -> Attempt<Js> {
    use quirks::{hash, host, hostname, href, password, pathname, port, protocol, search, username};
    let (vm, origin) = (&arguments.engine.vm, quirks::origin(url));
    let parts = [href, protocol, username, password, host, hostname, port, pathname, search, hash];
    vm.array_of(parts.iter().map(|part| part(url)).chain([&*origin]).map(|part| vm.string(part)))
}

/// `(href, part, value)` gives the new parts. A value that a part cannot have changes nothing.
fn change(arguments: &Arguments) -> Attempt<Js> {
    let Ok(mut url) = Url::parse(&arguments.text(0)?) else { return Ok(Js::NULL) };
    let value = escapable(arguments, 2)?;
    match &*arguments.text(1)? {
        "protocol" => _ = quirks::set_protocol(&mut url, &value),
        "username" => _ = quirks::set_username(&mut url, &value),
        "password" => _ = quirks::set_password(&mut url, &value),
        "host" => _ = quirks::set_host(&mut url, &value),
        "hostname" => _ = quirks::set_hostname(&mut url, &value),
        "port" => _ = quirks::set_port(&mut url, &value),
        "pathname" => quirks::set_pathname(&mut url, &value),
        "search" => quirks::set_search(&mut url, &value),
        _ => quirks::set_hash(&mut url, &value),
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
