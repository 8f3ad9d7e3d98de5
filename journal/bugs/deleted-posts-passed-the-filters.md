# Deleted posts passed the filters for blocks and unfollows

**Found by** an independent test of Murmurline's privacy.

**How it showed.** When an account was deleted, its posts came back as "A hidden post" for those who had unfollowed it, and for those whom it had blocked if they had 100 blockers. They pushed visible posts off the page.

**The cause.** A deleted post has no author to filter by. It was left out only if a list of blockers was not empty, and from 100 on that list had just the page's authors.

**The fix.** It is left out for any user who has a blocker or an unfollow, before the lists are narrowed.

**Tests.** `a_deletion_lists_no_post_of_an_unfollowed_account_or_of_one_of_many_blockers`.

**What it cost.** Nothing.
