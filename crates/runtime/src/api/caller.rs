//! `ctx.user` and `ctx.secret`. A memo's `ctx` has neither, since its result is shared by all users and outlives a secret.

use std::borrow::Cow;

use hence_wire::auth::Secrets;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};

use super::memo::forbid_in_memo;
use super::{check, context};
use crate::engine::Engine;
use crate::quickjs::{Attempt, Js, Ref};

/// A shorter secret would be found in ordinary words, and be given away by where it was struck out.
const MIN_REDACTED_BYTES: usize = 4;
/// What `encodeURIComponent` escapes.
#[rustfmt::skip]
const URI_COMPONENT: &AsciiSet = &NON_ALPHANUMERIC
    .remove(b'-').remove(b'_').remove(b'.').remove(b'!').remove(b'~').remove(b'*').remove(b'\'').remove(b'(').remove(b')');

/// The object is made on first use, and then stays on its `ctx`.
pub(super) fn user(engine: &Engine, context: Ref) -> Attempt<Js> {
    let (vm, call) = (&engine.vm, context::receiver(engine, context)?);
    forbid_in_memo(engine, "use ctx.user")?;
    let Some(user) = engine.with_host(|host| Ok(host.user(call).cloned()))? else { return Ok(Js::NULL) };
    let object = vm.object()?;
    vm.define(object.get(), &vm.atom("id")?, vm.string(&user.id)?, false)?;
    vm.define(object.get(), &vm.atom("claims")?, engine.codec.decode_lazily(vm, &user.claims)?, false)?;
    vm.prevent_extensions(object.get())?;
    if vm.token_number(context).is_some() {
        vm.install(context, "user", object.clone())?;
    }
    Ok(object)
}

pub(super) fn secret(engine: &Engine, context: Ref, name: Ref) -> Attempt<Js> {
    let vm = &engine.vm;
    forbid_in_memo(engine, "use ctx.secret")?;
    let (call, name) = (context::receiver(engine, context)?, check::name(vm, "a secret's name", name)?);
    match engine.with_host(|host| Ok(host.secrets(call).and_then(|all| all.get(&*name).cloned())))? {
        Some(secret) => vm.string(secret.expose()),
        None => Err(vm.throw_error(&format!("the secret {name} is not set: see `hence secret`"))),
    }
}

/// Strikes secrets out of a line for a log, as they are and as a URL, JSON or JSON within JSON spells them. A part of one
/// goes too if it stands in single quotes, as the engine's errors put what they could not take.
pub fn redact(mut text: String, secrets: &Secrets) -> String {
    let mut spellings = Vec::new();
    for (name, secret) in secrets {
        let plain = secret.expose().trim();
        if (MIN_REDACTED_BYTES..=text.len()).contains(&plain.len()) {
            let json = crate::json::escaped(plain);
            let query = String::from_iter(form_urlencoded::byte_serialize(plain.as_bytes()));
            let component = utf8_percent_encode(plain, URI_COMPONENT).to_string();
            let all = [plain.to_owned(), crate::json::escaped(&json), json, query, component];
            spellings.extend(all.map(|spelling| (spelling, name)));
        }
    }
    // One secret may be a part of another.
    spellings.sort_by_key(|(spelling, _)| std::cmp::Reverse(spelling.len()));
    for (spelling, name) in spellings {
        text = text.replace(&spelling, &format!("[secret {name}]"));
    }
    redact_quoted(&text, secrets)
}

fn redact_quoted(text: &str, secrets: &Secrets) -> String {
    let mut pieces = Vec::from_iter(text.split('\'').map(Cow::from));
    let last = pieces.len() - 1;
    for piece in pieces[..last].iter_mut().skip(1).filter(|piece| piece.len() >= MIN_REDACTED_BYTES) {
        if let Some((name, _)) = secrets.iter().find(|(_, secret)| secret.expose().contains(&**piece)) {
            *piece = format!("[part of secret {name}]").into();
        }
    }
    pieces.join("'")
}
