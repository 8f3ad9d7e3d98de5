# An app's key could become the console's

**How it showed.** An app was deployed from a folder named `.console`. After `hence key` or `hence call`, its key opened the console, which reads and calls every app, and the operator's key did not.

**Cause.** An app's key is kept in `keys/APP`, and the console's in `keys/.console`.

**Fix.** A leading dot is escaped in the name of an app's file.

**Test.** `no_apps_key_opens_the_console`.

**Cost.** `hence key` makes a new key, once, for an app whose name begins with a dot. Its old one still works. If an app was named `.console`, delete `keys/.console`.
