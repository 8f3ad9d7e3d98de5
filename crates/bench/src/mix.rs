//! What users do, and how often.

use std::str::FromStr;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Timeline,
    /// A timeline put together by ten functions on different executors.
    Page,
    Thread,
    Post,
    Reply,
    React,
    Follow,
    Unfollow,
    Hide,
    Block,
}

use Action::*;

const ALL: [Action; 10] = [Timeline, Page, Thread, Post, Reply, React, Follow, Unfollow, Hide, Block];

impl Action {
    pub fn function(self) -> &'static str {
        match self {
            Timeline => "timeline",
            Page => "page",
            Thread => "thread",
            Post => "post",
            Reply => "reply",
            React => "react",
            Follow => "follow",
            Unfollow => "unfollow",
            Hide => "hide",
            Block => "block",
        }
    }

    /// Whether it is aimed at a post that the user has seen.
    pub fn needs_post(self) -> bool {
        matches!(self, Thread | Reply | React | Hide | Block)
    }
}

/// Actions with shares that sum to 1.
#[derive(Clone, Debug)]
pub struct Mix(Vec<(Action, f64)>);

impl Mix {
    pub fn draw(&self, mut uniform: f64) -> Action {
        let drawn = self.0.iter().find(|(_, share)| {
            uniform -= share;
            uniform < 0.0
        });
        drawn.unwrap_or(&self.0[0]).0
    }

    pub fn share(&self, actions: &[Action]) -> f64 {
        self.0.iter().filter(|(action, _)| actions.contains(action)).map(|(_, share)| share).sum()
    }
}

impl FromStr for Mix {
    type Err = String;

    fn from_str(text: &str) -> Result<Mix, String> {
        let weights = match text {
            "evening" => {
                "timeline=70,thread=18,post=1,reply=0.75,react=8.25,\
                 follow=1.25,unfollow=0.375,hide=0.125,block=0.25"
            }
            "reads" => "timeline=80,thread=20",
            "writes" => {
                "timeline=25,thread=10,post=8,reply=7,react=45,follow=3,unfollow=1,hide=0.5,block=0.5"
            }
            // The evening's writes, and enough pages to find posts to act on.
            "only-writes" => "timeline=1,post=1,reply=0.75,react=8.25,follow=1.25,unfollow=0.375",
            "chain" => "page=1",
            weights => weights,
        };
        let parse = |pair: &str| {
            let (name, weight) = pair.split_once('=')?;
            let action = ALL.into_iter().find(|action| action.function() == name)?;
            Some((action, weight.parse().ok().filter(|&weight: &f64| weight > 0.0)?))
        };
        let weights: Vec<_> = weights.split(',').map(parse).collect::<Option<_>>().ok_or_else(|| {
            format!("write FUNCTION=WEIGHT,.. with any of {}", ALL.map(Action::function).join(", "))
        })?;
        let total: f64 = weights.iter().map(|(_, weight)| weight).sum();
        Ok(Mix(weights.into_iter().map(|(action, weight)| (action, weight / total)).collect()))
    }
}
