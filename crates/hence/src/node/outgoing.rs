//! Sends apps' requests to the outside, on a thread that starts with the first of them.

use std::sync::Arc;

use hence_gateway::Delivery;
use hence_jobs::outgoing::{Incoming, MAX_BODY_BYTES, TIMEOUT};
use hence_net::Waker;
use hyper::Request;
use reqwest::Client;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::OnceCell;

/// What a gateway delivers with. `waker` gives it a turn.
pub fn deliverer(waker: Waker) -> impl FnMut(Delivery) + Send {
    let (mut runtime, clients) = (None::<Runtime>, Arc::<Clients>::default());
    move |Delivery { request, reply }| {
        let start = || {
            Builder::new_multi_thread()
                .worker_threads(1)
                .thread_name("outgoing")
                .on_thread_start(hence_net::unpin)
                .enable_all()
                .build()
        };
        let runtime = match runtime.take().map_or_else(start, Ok) {
            Ok(started) => runtime.insert(started),
            Err(error) => return reply.send(Err(error.to_string())),
        };
        let (clients, waker) = (clients.clone(), waker.clone());
        runtime.spawn(async move {
            // The URL may have a secret in it.
            reply.send(
                clients
                    .exchange(request)
                    .await
                    .map_err(|error| format!("{:#}", anyhow::Error::from(error.without_url()))),
            );
            waker.wake();
        });
    }
}

/// One for plain HTTP, which works on a machine that has no certificates, and one for HTTPS.
#[derive(Default)]
struct Clients([OnceCell<Client>; 2]);

impl Clients {
    async fn exchange(&self, request: Request<String>) -> reqwest::Result<Incoming> {
        let is_secure = request.uri().scheme_str() == Some("https");
        let build = async || {
            // Each would send the request somewhere that no operator has allowed.
            let client = Client::builder().no_proxy().redirect(reqwest::redirect::Policy::none());
            let client = client.timeout(TIMEOUT).user_agent("hence");
            if is_secure { client } else { client.tls_certs_only([]) }.build()
        };
        let client = self.0[usize::from(is_secure)].get_or_try_init(build).await?;
        let (mut response, mut body) = (client.execute(request.try_into()?).await?, Vec::new());
        while body.len() < MAX_BODY_BYTES
            && let Some(chunk) = response.chunk().await?
        {
            body.extend_from_slice(&chunk);
        }
        body.truncate(MAX_BODY_BYTES);
        Ok(Incoming { status: response.status().as_u16(), body: String::from_utf8_lossy(&body).into() })
    }
}
