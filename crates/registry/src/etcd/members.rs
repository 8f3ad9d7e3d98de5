//! etcd's own membership, for a member that is starting, and for `hence verify`.

use std::io;

use serde_json::{Value, json};

use super::{CODE_TIMEOUT, Etcd, EtcdConfig, MAP_TIMEOUT, UNHEALTHY, number, post};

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

    /// Whether an error says that too few members are up for one to be added.
    pub fn lacks_some(error: &io::Error) -> bool {
        error.to_string().contains(UNHEALTHY)
    }

    /// Whether each endpoint answers a read. None does that is down, cut off from most, or yet to be let in and catch up.
    pub fn answering(&self) -> Vec<bool> {
        self.ask_each("kv/range", &json!({ "key": self.0.key("version") }))
            .iter()
            .map(Result::is_ok)
            .collect()
    }

    fn ask_each(&self, method: &str, body: &Value) -> Vec<io::Result<Value>> {
        let ask = |url| post(&self.0.http, &format!("{url}/v3/{method}"), &body.to_string(), MAP_TIMEOUT);
        std::thread::scope(|scope| {
            let asked = Vec::from_iter(self.0.urls.iter().map(|url| scope.spawn(move || ask(url))));
            asked.into_iter().map(|it| it.join().expect("a panic aborts")).collect()
        })
    }

    /// Returns the list as one member has it. Its port for peers answers even before there is a quorum.
    pub fn known_to(&self, peer_url: &str) -> io::Result<Vec<Member>> {
        let text = self.ask_peer(peer_url)?.body_mut().read_to_string().map_err(io::Error::other)?;
        Ok(listed(&serde_json::from_str(&text)?))
    }

    /// The id of the cluster whose member is running at this URL, if one is.
    pub fn cluster_at(&self, peer_url: &str) -> Option<u64> {
        let response = self.ask_peer(peer_url).ok()?;
        u64::from_str_radix(response.headers().get("x-etcd-cluster-id")?.to_str().ok()?, 16).ok()
    }

    fn ask_peer(&self, peer_url: &str) -> io::Result<ureq::http::Response<ureq::Body>> {
        let request = self.0.http.get(format!("{peer_url}/members"));
        request.config().timeout_global(Some(MAP_TIMEOUT)).build().call().map_err(io::Error::other)
    }

    pub fn list(&self) -> io::Result<Vec<Member>> {
        Ok(listed(&self.0.call("cluster/member/list", &json!({}), MAP_TIMEOUT)?["members"]))
    }

    /// Has a majority save an entry that changes nothing, and so all earlier ones. Returns the term that it is in then.
    pub fn commit(&self) -> io::Result<u64> {
        // A deletion, as etcd takes one even when it is full.
        let answer = self.0.call("kv/deleterange", &json!({ "key": self.0.key("nothing") }), MAP_TIMEOUT)?;
        Ok(number(&answer["header"]["raft_term"]))
    }

    /// Asks the leader to hand over to the follower that has come furthest.
    pub fn transfer_leadership(&self) -> io::Result<()> {
        let statuses = self.0.urls.iter().zip(self.ask_each("maintenance/status", &json!({})));
        let (leaders, followers): (Vec<_>, Vec<_>) = statuses
            .filter_map(|(url, status)| Some((url, status.ok()?)))
            .partition(|(_, status)| status["header"]["member_id"] == status["leader"]);
        let leader = leaders.iter().max_by_key(|(_, status)| number(&status["raftTerm"]));
        let successor = followers.iter().max_by_key(|(_, status)| number(&status["raftIndex"]));
        let ((url, _), (_, successor)) =
            leader.zip(successor).ok_or_else(|| io::Error::other("etcd's leader does not answer"))?;
        let request = json!({ "targetID": successor["header"]["member_id"] }).to_string();
        post(&self.0.http, &format!("{url}/v3/maintenance/transfer-leadership"), &request, MAP_TIMEOUT)
            .map(drop)
    }

    /// Removes the member at this URL, if there is one, and adds one there that has never voted. Each step takes a
    /// majority of the others. One that has the name `own` is the caller itself, and stays. Returns the new list.
    pub fn replace(&self, peer_url: &str, own: &str) -> io::Result<Vec<Member>> {
        let list = self.list()?;
        let (old, others): (Vec<_>, Vec<_>) = list.iter().partition(|member| member.peer_url == peer_url);
        if old.iter().any(|old| old.name == own) {
            return Ok(list);
        }
        // Those that answer must be a majority even if the new one never starts. One alone can grow in no other way.
        let answering = self.answering().into_iter().filter(|&answers| answers).count();
        if 2 * answering <= others.len() + 1 && others.len() > 1 {
            return Err(io::Error::other(UNHEALTHY));
        }
        for old in old {
            self.0.call("cluster/member/remove", &json!({ "ID": old.id.to_string() }), CODE_TIMEOUT)?;
        }
        let added = self.0.call("cluster/member/add", &json!({ "peerURLs": [peer_url] }), CODE_TIMEOUT)?;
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
