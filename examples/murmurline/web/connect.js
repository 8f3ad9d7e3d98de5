import { Client } from "./sdk/index.js";

/** What to tell the user of a call's error. */
export const reason = (error) => (error.data?.issues?.[0] ?? error.data ?? error).message;

/** Waits for someone to sign in with the form in `section`. Returns their id, and functions that call and watch the app as them. */
export async function connect(section, suggestedName, settings) {
  // A test rig may hand over the app's key, which needs no sign-in. `serve.mjs` never does.
  if (settings.key) {
    const client = new Client({ ...settings, affinity: suggestedName });
    return actingAs(suggestedName, client, (name, args) => [name, { ...args, user: suggestedName }]);
  }
  const stranger = new Client(settings);
  const { user, token } = await signIn(section, suggestedName, stranger);
  const client = new Client({ ...settings, token, session: stranger.session, affinity: user });
  return actingAs(user, client, (name, args) => [`my${name[0].toUpperCase()}${name.slice(1)}`, args]);
}

function actingAs(user, client, translate) {
  return {
    user,
    send: (name, args) => client.call(...translate(name, args)),
    watch: (name, args, onResult, onError) => client.watch(...translate(name, args), onResult, { onError }),
  };
}

function signIn(section, suggestedName, client) {
  const form = section.querySelector("form");
  form.elements.name.value = suggestedName;
  return new Promise((signedIn) => {
    form.onsubmit = (event) => {
      event.preventDefault();
      client.call(event.submitter.value, Object.fromEntries(new FormData(form))).then(signedIn, (error) => {
        section.querySelector(".error").textContent = reason(error);
      });
    };
  });
}
