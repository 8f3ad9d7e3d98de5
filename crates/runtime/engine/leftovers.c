/* Whether a call leaves anything that another could go on with: its `ctx`, or a promise that is pending. See rule 253.

   Those that are garbage do not count, though a cycle keeps them. They are told apart as the collector does it, by trial
   deletion, but only among the *young* objects: those since the call's token, in a list that is in order of age. */

/* For the objects that Rust makes, which keep that order. */
void hence_enlist(JSContext *ctx, struct list_head *link) {
    list_add_tail(link, &ctx->rt->gc_obj_list);
}

#define FOR_EACH_SINCE(oldest, item) \
    for (JSGCObjectHeader *item = oldest; &item->link != &rt->gc_obj_list; item = list_entry(item->link.next, JSGCObjectHeader, link))

/* The young objects that are known to be in use. The others have their mark set. */
static _Thread_local DynBuf in_use;
static _Thread_local int count_change;

static void change_count(JSRuntime *rt, JSGCObjectHeader *object) {
    if (JS_GC_MARK(object))
        JS_REF_COUNT(object) += count_change;
}

static void note_in_use(JSRuntime *rt, JSGCObjectHeader *object) {
    if (JS_GC_MARK(object))
        JS_GC_MARK(object) = dbuf_put(&in_use, (uint8_t *)&object, sizeof(object)) != 0;
}

/* Of the references that keep nothing in use: those among the young, the two that the call itself holds, and a variable of
   the top level whose value is a `ctx`, as no work comes with that. */
static void change_counts(JSRuntime *rt, struct State *top_level, JSValueConst token, JSValueConst promise, int change) {
    DynBuf holders = top_level ? top_level->holders : (DynBuf){0};
    count_change = change;
    FOR_EACH_SINCE(JS_VALUE_GET_PTR(token), object)
        mark_children(rt, object, change_count);
    JS_MarkValue(rt, token, change_count);
    JS_MarkValue(rt, promise, change_count);
    FOR_EACH_IN(JSGCObjectHeader *, holder, holders) {
        if (JS_GC_TYPE(*holder) == JS_GC_OBJ_TYPE_VAR_REF && JS_GetClassID(*((JSVarRef *)*holder)->pvalue) == JS_GetClassID(token))
            mark_children(rt, *holder, change_count);
    }
}

static bool is_own_and_pending(JSRuntime *rt, JSGCObjectHeader *object) {
    JSPromiseData *state = JS_GC_TYPE(object) == JS_GC_OBJ_TYPE_JS_OBJECT ? state_of(JS_MKPTR(JS_TAG_OBJECT, object)) : NULL;
    return state && state->promise_state == JS_PROMISE_PENDING && state->maker == rt->extras.parked.call;
}

/* Of the running call, which holds its token and its promise once each. */
bool hence_has_leftovers(JSContext *ctx, struct State *top_level, JSValueConst token, JSValueConst promise) {
    JSRuntime *rt = ctx->rt;
    JSGCObjectHeader *oldest = JS_VALUE_GET_PTR(token);
    /* It has returned another's. */
    if (state_of(promise) && state_of(promise)->promise_state == JS_PROMISE_PENDING && !is_own_and_pending(rt, JS_VALUE_GET_PTR(promise)))
        return true;
    if (JS_REF_COUNT(oldest) == 1 && !rt->extras.parked.promises)
        return false;
    js_dbuf_init(ctx, &in_use);
    FOR_EACH_SINCE(oldest, object)
        JS_GC_MARK(object) = 1;
    change_counts(rt, top_level, token, promise, -1);
    FOR_EACH_SINCE(oldest, object) {
        if (JS_REF_COUNT(object))
            dbuf_put(&in_use, (uint8_t *)&object, sizeof(object));
    }
    change_counts(rt, top_level, token, promise, 1);

    FOR_EACH_IN(JSGCObjectHeader *, object, in_use)
        JS_GC_MARK(*object) = 0;
    bool has_leftovers = false;
    for (size_t at = 0; !has_leftovers && at < in_use.size; at += sizeof(void *)) {
        JSGCObjectHeader *object = *(JSGCObjectHeader **)(in_use.buf + at);
        has_leftovers = object == oldest || is_own_and_pending(rt, object);
        mark_children(rt, object, note_in_use);
    }
    FOR_EACH_SINCE(oldest, object)
        JS_GC_MARK(object) = 0;
    has_leftovers |= dbuf_error(&in_use);
    dbuf_free(&in_use);
    return has_leftovers;
}
