/* Mends for faults in QuickJS, where a whole function can be wrapped. The others are in `edits.rs`, and some of those
   call functions here. Each has a test in `tests/language.rs`. */

/* Built-ins that call themselves, with no JavaScript in between that would check the stack. */

static bool is_out_of_stack(JSContext *ctx) {
    if (likely(!js_check_stack_overflow(ctx->rt, 0)))
        return false;
    JS_ThrowStackOverflow(ctx);
    return true;
}

/* A chain of iterator helpers. */
static JSValue REPLACES(JS_IteratorNext2)(JSContext *ctx, JSValueConst iterator, JSValueConst next, int count,
                                          JSValueConst *arguments, int *done) {
    *done = false;
    return is_out_of_stack(ctx) ? JS_EXCEPTION : stock_JS_IteratorNext2(ctx, iterator, next, count, arguments, done);
}

/* Chains of bound functions and proxies. */
static int REPLACES(JS_OrdinaryIsInstanceOf)(JSContext *ctx, JSValueConst value, JSValueConst class) {
    return is_out_of_stack(ctx) ? -1 : stock_JS_OrdinaryIsInstanceOf(ctx, value, class);
}

static JSContext *REPLACES(JS_GetFunctionRealm)(JSContext *ctx, JSValueConst function) {
    return is_out_of_stack(ctx) ? NULL : stock_JS_GetFunctionRealm(ctx, function);
}

/* A symbol that is freed frees its values in weak maps, which may be such symbols. Freeing cannot fail, so the far end
   of a long chain is left until the engine goes. */
static void REPLACES(reset_weak_ref)(JSRuntime *rt, JSWeakRefRecord **first) {
    if (++rt->extras.freeing_weak_keys > DEEPEST_FREEING) {
        for (JSWeakRefRecord *reference = *first; reference; reference = reference->next_weak_ref) {
            if (reference->kind == JS_WEAK_REF_KIND_MAP)
                reference->u.map_record->value = JS_UNDEFINED;
        }
    }
    stock_reset_weak_ref(rt, first);
    rt->extras.freeing_weak_keys--;
}

/* Spreading a string into an object gave nothing. */
static __exception int REPLACES(JS_CopyDataProperties)(JSContext *ctx, JSValue target, JSValue source, JSValue excluded,
                                                       bool assigns) {
    if (!JS_IsString(source))
        return stock_JS_CopyDataProperties(ctx, target, source, excluded, assigns);
    JSValue boxed = JS_ToObject(ctx, source);
    int status = JS_IsException(boxed) ? -1 : stock_JS_CopyDataProperties(ctx, target, boxed, excluded, assigns);
    JS_FreeValue(ctx, boxed);
    return status;
}

struct Joining {
    struct Joining *outer;
    JSValueConst array;
};

/* An array that held itself ran out of stack. Other engines give it no text where it comes again. */
static JSValue REPLACES(js_array_join)(JSContext *ctx, JSValueConst array, int count, JSValueConst *arguments, int is_local) {
    struct Joining joining = {ctx->rt->extras.joining, array};
    for (struct Joining *it = joining.outer; it && JS_IsObject(array); it = it->outer) {
        if (JS_IsObject(it->array) && JS_VALUE_GET_OBJ(it->array) == JS_VALUE_GET_OBJ(array))
            return js_empty_string(ctx->rt);
    }
    ctx->rt->extras.joining = &joining;
    JSValue text = stock_js_array_join(ctx, array, count, arguments, is_local);
    ctx->rt->extras.joining = joining.outer;
    return text;
}

static int get_element_or_hole(JSContext *ctx, JSValueConst array, int64_t index, JSValue *element) {
    *element = JS_GetPropertyInt64(ctx, array, index);
    return JS_IsException(*element) ? -1 : true;
}

/* Whether a `var` of that name could stand in the place of a function's declaration. */
static bool may_leave_its_block(JSContext *ctx, JSFunctionDef *function, JSAtom name) {
    for (int at = function->scope_first;; at = function->vars[at].scope_next) {
        if ((at = find_lexical_decl(ctx, function, name, at, false)) < 0)
            return true;
        if (at == GLOBAL_VAR_OFFSET || function->vars[at].var_kind != JS_VAR_FUNCTION_DECL ||
            function->vars[at].scope_level != function->scope_level)
            return false;
    }
}

/* A block's function was given a `var` too, but `name` is now declared in a block around it, which rules that out. */
static void keep_in_its_block(JSContext *ctx, JSFunctionDef *function, JSAtom name) {
    for (int at = 0; at < function->var_count; at++) {
        JSVarDef *inner = &function->vars[at];
        if (inner->var_name != name || inner->var_kind != JS_VAR_FUNCTION_DECL || inner->scope_level <= function->scope_level)
            continue;
        uint8_t store[13] = {OP_fclosure, [5] = OP_dup, OP_scope_put_var}, *code = function->byte_code.buf;
        put_u32(store + 1, inner->func_pool_idx), put_u32(store + 7, name);
        if (!(code = memmem(code, function->byte_code.size, store, sizeof(store))))
            continue;
        memset(code + 5, OP_nop, sizeof(store) - 5);
        JS_FreeAtom(ctx, name);
        /* A `var` that this function brought about comes straight after it. */
        if (at + 1 < function->var_count && inner[1].var_name == name && !inner[1].scope_level)
            JS_FreeAtom(ctx, name), inner[1].var_name = JS_ATOM__ret_;
        for (int global = function->global_var_count; global--;) {
            JSGlobalVar *found = &function->global_vars[global];
            if (found->var_name == name && !found->scope_level) {
                JS_FreeAtom(ctx, name);
                memmove(found, found + 1, (--function->global_var_count - global) * sizeof(*found));
                break;
            }
        }
    }
}

static bool has_accessor(JSObject *object) {
    for (int at = 0; at < object->shape->prop_count; at++) {
        if ((get_shape_prop(object->shape)[at].flags & JS_PROP_TMASK) == JS_PROP_GETSET)
            return true;
    }
    return false;
}

static const char *escape_line_end(int unit) {
    return unit == '\n' ? "\\n" : unit == '\r' ? "\\r" : unit == 0x2028 ? "\\u2028" : unit == 0x2029 ? "\\u2029" : NULL;
}

/* Gives the closures of a block's last run their own copies of its variables. */
static void close_captured(JSFunctionDef *function, int scope, DynBuf *code) {
    for (int at = function->scopes[scope].first; at >= 0; at = function->vars[at].scope_next) {
        if (function->vars[at].scope_level != scope)
            break;
        if (function->vars[at].is_captured) {
            dbuf_putc(code, OP_close_loc);
            dbuf_put_u16(code, at);
        }
    }
}

static void emit_flag(JSParseState *s, int variable, bool value) {
    emit_op(s, value ? OP_push_true : OP_push_false);
    emit_op(s, OP_put_loc);
    emit_u16(s, variable);
}

/* Begins a `for await`, with a handler in place of the engine's own, which closes the iterator without waiting for it,
   and does so even if the error was the iterator's. Returns the variable that says whether `next` is under way. */
static int emit_for_await_start(JSParseState *s, int first_step) {
    int is_in_next = add_var(s->ctx, s->cur_func, JS_ATOM__ret_);
    emit_op(s, OP_for_await_of_start);
    emit_op(s, OP_drop);
    int failed = emit_goto(s, OP_catch, -1);
    emit_goto(s, OP_goto, first_step);

    /* The stack has the iterator, its `next` and the error. */
    emit_label(s, failed);
    emit_op(s, OP_get_loc);
    emit_u16(s, is_in_next);
    int rethrow = emit_goto(s, OP_if_true, -1);
    emit_op(s, OP_swap);
    emit_op(s, OP_drop);
    emit_op(s, OP_swap);
    /* The first error stands, whatever `return` does, and if there is no `return`. */
    int closed = emit_goto(s, OP_catch, -1);
    emit_op(s, OP_dup2);
    emit_op(s, OP_drop);
    emit_op(s, OP_get_field2);
    emit_atom(s, JS_ATOM_return);
    emit_op(s, OP_call_method);
    emit_u16(s, 0);
    emit_op(s, OP_await);
    emit_op(s, OP_drop);
    emit_op(s, OP_drop);
    emit_op(s, OP_undefined);
    emit_label(s, closed);
    emit_op(s, OP_drop);
    emit_op(s, OP_drop);
    emit_op(s, OP_throw);
    emit_label(s, rethrow);
    emit_op(s, OP_throw);
    return is_in_next;
}

/* For when a value of a synchronous iterator in a `for await` or `yield*` is a promise that fails. */
static JSValue close_and_rethrow(JSContext *ctx, JSValueConst receiver, int count, JSValueConst *arguments, int magic,
                                 JSValueConst *iterator) {
    JS_Throw(ctx, js_dup(arguments[0]));
    JS_IteratorClose(ctx, *iterator, true);
    return JS_EXCEPTION;
}

static int then_or_close(JSContext *ctx, JSValueConst promise, JSValueConst *handlers, JSValueConst *resolvers,
                         JSValueConst iterator) {
    JSValue closer = JS_NewCFunctionData(ctx, close_and_rethrow, 1, 0, 1, &iterator);
    if (JS_IsException(closer))
        return -1;
    int status = perform_promise_then(ctx, promise, (JSValueConst[]){handlers[0], closer}, resolvers);
    JS_FreeValue(ctx, closer);
    return status;
}

/* The fields of a date. */
static bool are_finite(const double fields[7]) {
    for (int index = 0; index < 7; index++) {
        if (!isfinite(fields[index]))
            return false;
    }
    return true;
}

/* The key that a callback of `groupBy` gives an element. */
static JSValue group_of(JSContext *ctx, JSValueConst callback, JSValueConst *arguments, JSValueConst iterator, bool is_property) {
    JSValue key = JS_Call(ctx, callback, JS_UNDEFINED, 2, arguments);
    if (is_property && JS_IsObject(key))
        set_value(ctx, &key, JS_ToPropertyKey(ctx, key));
    if (JS_IsException(key))
        JS_IteratorClose(ctx, iterator, true);
    return key;
}
