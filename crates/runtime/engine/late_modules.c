/* A module that a call imports or requires runs anew in each call. It may set itself up, and is then as fixed as the top level.

   What it made is guarded but not sealed, so a write there is judged and needs no copy. Its own variables are in the draft already,
   so they are compared when the call ends. */

/* The bundler's function that runs a CommonJS file. Its `require` is in the same module, but is also how a call begins a load. */
static bool is_loader(JSContext *ctx, JSFunctionBytecode *code) {
    char buffer[16];
    return code->func_name && file_contains(ctx, code, "?require") && !strcmp(JS_AtomGetStr(ctx, buffer, sizeof(buffer), code->func_name), "load");
}

static bool is_loading(JSContext *ctx, JSStackFrame *frame) {
    for (; frame; frame = frame->prev_frame) {
        JSFunctionBytecode *code = code_of(frame);
        if (code && (code->func_name == JS_ATOM__eval_ ? is_top_level(ctx, JS_VALUE_GET_OBJ(frame->cur_func)) : is_loader(ctx, code)))
            return true;
    }
    return false;
}

static bool is_late_variable(struct Draft *draft, void *variable) {
    for (uint32_t at = draft->count; at--;) {
        JSValue function = draft->changes[at].kind == OF_MODULE ? ((JSModuleDef *)draft->changes[at].target)->func_obj : JS_UNDEFINED;
        JSFunctionBytecode *code = JS_GetFunctionBytecode(function);
        for (int index = 0; code && index < code->closure_var_count; index++) {
            if (JS_VALUE_GET_OBJ(function)->u.func.var_refs[index] == variable && code->closure_var[index].closure_type == JS_CLOSURE_MODULE_DECL)
                return true;
        }
    }
    return false;
}

/* A module has ended. Unless `caller` is loading another, all that the call's modules have made is fixed from now on. */
static void settle_modules(JSContext *ctx, JSStackFrame *caller) {
    struct Draft *draft = &ctx->rt->extras.draft;
    if (!draft->count || is_loading(ctx, caller))
        return;
    for (struct Change *change = draft->changes; change < draft->changes + draft->count; change++) {
        if (change->verdict == SETS_UP || change->verdict == SETTLED) {
            change->verdict = SETTLED;
            set_value(ctx, &change->settled, js_dup(*((JSVarRef *)change->target)->pvalue));
        }
    }
    guard_late(ctx, draft);
}

static int REPLACES(js_execute_sync_module)(JSContext *ctx, JSModuleDef *module, JSValue *error) {
    int status = stock_js_execute_sync_module(ctx, module, error);
    settle_modules(ctx, ctx->rt->current_stack_frame);
    return status;
}

static JSValue REPLACES(js_async_module_execution_fulfilled)(JSContext *ctx, JSValueConst this, int count, JSValueConst *arguments,
                                                             int magic, JSValueConst *data) {
    settle_modules(ctx, NULL);
    return stock_js_async_module_execution_fulfilled(ctx, this, count, arguments, magic, data);
}
