// Gives `ctx` its `user`, and makes the class `AppError`.
(context, user) => {
  "use strict";
  Object.defineProperty(context, "user", {
    get: user,
    // An app may keep a user of its own on its `ctx`.
    set(value) {
      Object.defineProperty(this, "user", { value, writable: true, enumerable: true, configurable: true });
    },
  });

  class AppError extends Error {
    constructor(data = null) {
      super(typeof data === "string" ? data : JSON.stringify(data));
      this.data = data;
    }
  }
  Object.defineProperties(AppError.prototype, {
    name: { value: "AppError", writable: true, configurable: true },
    "~appError": { value: true },
  });
  // For a callee's error, which its caller gets as JSON.
  Object.defineProperty(AppError, "~from", { value: (data) => new AppError(data) });
  return AppError;
};
