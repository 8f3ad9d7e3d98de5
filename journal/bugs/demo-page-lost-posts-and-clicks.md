# Murmurline's page lost a failed post's text, swallowed clicks, and froze with its gateway

**Found by** an independent test of the page in Chromium.

| How it showed | The cause | The fix |
|---|---|---|
| A failed post lost its text, and the page said only "the function failed" | The field was emptied before the call. The app's refusals were plain errors, whose text end users never get | The text goes back into an empty field. A text that is too long, and a post that is gone, are `AppError`s |
| A pane froze if its gateway died, with a hidden post still on show | Each pane was given one gateway, to show that the two share nothing | Both get every gateway, and the client chooses |
| A live update swallowed a click | The list was drawn anew between the press and the release | It is drawn after the release |

Keeping each row's element would not have saved the click, as a new post moves the row from under the pointer.

**The tests** are three in `console/test/pages.test.mjs`.

**The cost.** The two users may now share a gateway.
