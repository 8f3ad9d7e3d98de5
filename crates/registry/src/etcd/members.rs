//! etcd's own membership, for a member that starts on an empty disk, and for `hence verify`.

use std::io;

use serde_json::{Value, json};

use super::{CODE_PATIENCE, Etcd, EtcdConfig, MAP_PATIENCE, UNHEALTHY, post};

/// A member of etcd, as another lists it.
#[derive(Clone, Debug, PartialEq)]
pub struct Member {
    /// Zero until etcd has given it one.
    pub id: u64,
    /// Empty if it was added and has yet to start.
    pub name: String,
    /// Where the other members reach it.
    pub peer_url: String,
}

/// A client for etcd's list of members.
pub struct Members(Etcd);

impl Members {
    pub fn new(config: &EtcdConfig) -> io::Result<Members> {
        Etcd::new(config).map(Members)
    }

    /// Whether an error says that etcd changes no member now, as it has not heard all of them for the last five seconds.
    pub fn lacks_some(error: &io::Error) -> bool {
        error.to_string().contains(UNHEALTHY)
    }

    /// Whether each endpoint answers a read. None does that is down, cut off from most, or yet to be let in and catch up.
    pub fn answering(&self) -> Vec<bool> {
        let read = json!({ "key": self.0.key("version") }).to_string();
        let answers = |url| post(&self.0.http, &format!("{url}/v3/kv/range"), &read, MAP_PATIENCE).is_ok();
        std::thread::scope(|scope| {
            let asked = Vec::from_iter(self.0.urls.iter().map(|url| scope.spawn(move || answers(url))));
            asked.into_iter().map(|it| it.join().expect("a panic aborts")).collect()
        })
    }

    /// Returns the list as one member has it. Its port for peers answers even before there is a quorum.
    pub fn known_to(&self, peer_url: &str) -> io::Result<Vec<Member>> {
        let request = self.0.http.get(format!("{peer_url}/members"));
        let request = request.config().timeout_global(Some(MAP_PATIENCE)).build();
        let text = request.call().and_then(|mut response| response.body_mut().read_to_string());
        Ok(listed(&serde_json::from_str(&text.map_err(io::Error::other)?)?))
    }

    /// Removes the member at this URL, if there is one, and adds one there that has never voted. Each step takes a
    /// majority of the others. One that has the name `own` is the caller itself, and stays. Returns the new list.
    pub fn replace(&self, peer_url: &str, own: &str) -> io::Result<Vec<Member>> {
        let list = self.0.call("cluster/member/list", &json!({}), MAP_PATIENCE)?;
        let mut members = list["members"].as_array().into_iter().flatten();
        if let Some(old) = members.find(|member| member["peerURLs"][0] == peer_url) {
            if old["name"] == own {
                return Ok(listed(&list["members"]));
            }
            self.0.call("cluster/member/remove", &json!({ "ID": old["ID"] }), CODE_PATIENCE)?;
        }
        let added = self.0.call("cluster/member/add", &json!({ "peerURLs": [peer_url] }), CODE_PATIENCE)?;
        Ok(listed(&added["members"]))
    }
}

fn listed(members: &Value) -> Vec<Member> {
    let text = |value: &Value| value.as_str().unwrap_or_default().to_owned();
    // The port for peers gives a number, and that for clients a string.
    let id = |it: &Value| it["id"].as_u64().or_else(|| it["ID"].as_str()?.parse().ok()).unwrap_or(0);
    let member =
        |it: &Value| Member { id: id(it), name: text(&it["name"]), peer_url: text(&it["peerURLs"][0]) };
    members.as_array().into_iter().flatten().map(member).collect()
}
