/* Async functions.

   By the book, each call makes two functions to settle its promise, and each `await` two more to
   resume it. No program can see them, so they are made only if a thenable or a promise that is still
   pending has to be handed something. Jobs are queued exactly when the book says, so their order is
   the same. */

/* Where the engine would keep the first of those functions. Its collector looks there. */
#define PROMISE_OF(call) ((call)->resolving_funcs[0])

static JSValue new_pending_promise(JSContext *ctx) {
    JSValue promise = JS_NewObjectClass(ctx, JS_CLASS_PROMISE);
    JSPromiseData *state = JS_IsException(promise) ? NULL : js_malloc(ctx, sizeof(*state));
    if (!state) {
        JS_FreeValue(ctx, promise);
        return JS_EXCEPTION;
    }
    *state = (JSPromiseData){.promise_state = JS_PROMISE_PENDING, .promise_result = JS_UNDEFINED};
    init_list_head(&state->promise_reactions[0]);
    init_list_head(&state->promise_reactions[1]);
    JS_SetOpaqueInternal(promise, state);
    return promise;
}

static bool may_be_thenable(JSValueConst value) {
    return JS_IsObject(value) && !JS_IsUninitialized(peek(JS_VALUE_GET_OBJ(value), JS_ATOM_then));
}

/* Like all below, it is false if an exception is pending. */
static bool resolve(JSContext *ctx, JSValueConst promise, JSValueConst value) {
    /* A promise that has lost its `then` still may not be resolved with itself. */
    if (!may_be_thenable(value) && !is_object(value, JS_VALUE_GET_OBJ(promise))) {
        fulfill_or_reject_promise(ctx, promise, value, false);
        return true;
    }
    JSValue settlers[2];
    if (js_create_resolving_functions(ctx, settlers, promise))
        return false;
    JSValue nothing = JS_Call(ctx, settlers[0], JS_UNDEFINED, 1, &value);
    JS_FreeValue(ctx, settlers[0]);
    JS_FreeValue(ctx, settlers[1]);
    return !JS_IsException(nothing);
}

static bool reject_with_exception(JSContext *ctx, JSValueConst promise) {
    if (JS_IsUncatchableError(ctx->rt->current_exception))
        return false;
    JSValue error = JS_GetException(ctx);
    fulfill_or_reject_promise(ctx, promise, error, true);
    JS_FreeValue(ctx, error);
    return true;
}

/* A job. Its arguments are a call, which it holds a reference to, and what that call awaited. */
static JSValue carry_on(JSContext *ctx, int count, JSValueConst *arguments) {
    JSAsyncFunctionData *call = JS_VALUE_GET_PTR(arguments[0]);
    call->func_state.throw_flag = false;
    call->func_state.frame.cur_sp[-1] = js_dup(arguments[1]);
    bool went_on = js_async_function_resume(ctx, call);
    js_async_function_free(ctx->rt, call);
    return went_on ? JS_UNDEFINED : JS_EXCEPTION;
}

static bool carry_on_soon(JSContext *ctx, JSAsyncFunctionData *call, JSValueConst value) {
    if (JS_EnqueueJob(ctx, carry_on, 2, (JSValueConst[]){JS_MKPTR(JS_TAG_INT, call), value}))
        return false;
    JS_REF_COUNT(call)++;
    return true;
}

static bool carry_on_when_settled(JSContext *ctx, JSAsyncFunctionData *call, JSValueConst promise) {
    JSValue resumers[2];
    if (js_async_function_resolve_create(ctx, call, resumers))
        return false;
    int failed = perform_promise_then(ctx, promise, resumers, (JSValueConst[]){JS_UNDEFINED, JS_UNDEFINED});
    JS_FreeValue(ctx, resumers[0]);
    JS_FreeValue(ctx, resumers[1]);
    return !failed;
}

static bool await(JSContext *ctx, JSAsyncFunctionData *call, JSValueConst value) {
    if (!JS_IsPromise(value) && !may_be_thenable(value))
        return carry_on_soon(ctx, call, value);
    JSValue promise = js_promise_resolve(ctx, ctx->promise_ctor, 1, &value, false);
    if (JS_IsException(promise))
        return false;
    JSPromiseData *state = JS_GetOpaque(promise, JS_CLASS_PROMISE);
    bool waits = state->promise_state == JS_PROMISE_FULFILLED ? carry_on_soon(ctx, call, state->promise_result)
                                                              : carry_on_when_settled(ctx, call, promise);
    JS_FreeValue(ctx, promise);
    return waits;
}

static bool REPLACES(js_async_function_resume)(JSContext *ctx, JSAsyncFunctionData *call) {
    JSValue why = async_func_resume(ctx, &call->func_state), value = JS_UNDEFINED;
    if (!JS_IsException(why)) {
        value = call->func_state.frame.cur_sp[-1];
        call->func_state.frame.cur_sp[-1] = JS_UNDEFINED;
    }
    bool returned = JS_IsUndefined(why), waits = !returned && !JS_IsException(why) && await(ctx, call, value);
    bool is_well = waits || (returned ? resolve(ctx, PROMISE_OF(call), value)
                                      : reject_with_exception(ctx, PROMISE_OF(call)));
    JS_FreeValue(ctx, value);
    if (!waits)
        js_async_function_terminate(ctx->rt, call);
    return is_well;
}

static JSValue REPLACES(js_async_function_call)(JSContext *ctx, JSValueConst function, JSValueConst receiver,
                                                int count, JSValueConst *arguments, int flags) {
    JSValue promise = new_pending_promise(ctx);
    JSAsyncFunctionData *call = JS_IsException(promise) ? NULL : js_mallocz(ctx, sizeof(*call));
    bool began = false;
    if (call) {
        JS_REF_COUNT(call) = 1;
        add_gc_object(ctx->rt, &call->header, JS_GC_OBJ_TYPE_ASYNC_FUNCTION);
        PROMISE_OF(call) = js_dup(promise);
        call->resolving_funcs[1] = JS_UNDEFINED;
        call->is_active = !async_func_init(ctx, &call->func_state, function, receiver, count, arguments);
        call->func_state.frame.cur_gc_obj = &call->header;
        began = call->is_active && js_async_function_resume(ctx, call);
        js_async_function_free(ctx->rt, call);
    }
    if (!began)
        JS_FreeValue(ctx, promise);
    return began ? promise : JS_EXCEPTION;
}
