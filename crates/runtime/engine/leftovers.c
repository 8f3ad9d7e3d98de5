/* Whether a call leaves anything that another could go on with: its `ctx`, or a promise that is pending. See rule 253.

   Those that are garbage do not count, though a cycle keeps them. They are told apart as the collector does it, by trial
   deletion. What is garbage within a part of the heap is garbage, so it tries a small part first, and then larger ones.
   The order of the collector's list decides only how soon it knows: a call's objects lie just after its token, and a
   collection puts each after the one that it was reached from. */

#define FIRST_PART 32
/* It is this much quicker to look for a `ctx` in one of the top level's objects than to try deleting it. */
#define HOLDERS_AN_OBJECT 16

/* For the objects that Rust makes. */
void hence_enlist(JSContext *ctx, struct list_head *link) {
    list_add_tail(link, &ctx->rt->gc_obj_list);
}

/* The list is a ring, and new objects go before its head. */
static void move_head_after(JSRuntime *rt, struct list_head *link) {
    if (link == &rt->gc_obj_list)
        return;
    list_del(&rt->gc_obj_list);
    list_add(&rt->gc_obj_list, link);
}

/* New objects are to follow this token, or else all that exist, of which the context is the first. */
void hence_gather_at(JSContext *ctx, JSValueConst token) {
    move_head_after(ctx->rt, JS_IsObject(token) ? &JS_VALUE_GET_OBJ(token)->header.link : ctx->header.link.prev);
}

#define FOR_EACH_BEFORE(end, item) \
    for (JSGCObjectHeader *item = list_entry(rt->gc_obj_list.next, JSGCObjectHeader, link); &item->link != end; \
         item = list_entry(item->link.next, JSGCObjectHeader, link))

/* The objects of the part that are known to be in use. Its others have their mark set. */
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

/* Of the references that keep nothing in use: those within the part, and the two that the call itself holds. */
static void change_counts(JSRuntime *rt, struct list_head *end, JSValueConst token, JSValueConst promise, int change) {
    count_change = change;
    FOR_EACH_BEFORE(end, object)
        mark_children(rt, object, change_count);
    JS_MarkValue(rt, token, change_count);
    JS_MarkValue(rt, promise, change_count);
}

static bool is_own_and_pending(JSRuntime *rt, JSGCObjectHeader *object) {
    JSPromiseData *state = JS_GC_TYPE(object) == JS_GC_OBJ_TYPE_JS_OBJECT ? state_of(JS_MKPTR(JS_TAG_OBJECT, object)) : NULL;
    return state && state->promise_state == JS_PROMISE_PENDING && state->maker == rt->extras.parked.call;
}

/* Whether the part of the list before `end` shows that the token and all such promises are garbage. */
static bool shows_no_leftovers(JSContext *ctx, struct list_head *end, JSValueConst token, JSValueConst promise) {
    JSRuntime *rt = ctx->rt;
    size_t promises = 0;
    FOR_EACH_BEFORE(end, object) {
        JS_GC_MARK(object) = 1;
        promises += is_own_and_pending(rt, object);
    }
    js_dbuf_init(ctx, &in_use);
    change_counts(rt, end, token, promise, -1);
    FOR_EACH_BEFORE(end, object) {
        if (JS_REF_COUNT(object))
            dbuf_put(&in_use, (uint8_t *)&object, sizeof(object));
    }
    change_counts(rt, end, token, promise, 1);

    FOR_EACH_IN(JSGCObjectHeader *, object, in_use)
        JS_GC_MARK(*object) = 0;
    /* The count is too high if some were collected in another call's step. */
    bool is_shown = promises >= rt->extras.parked.promises || end == &rt->gc_obj_list;
    for (size_t at = 0; is_shown && at < in_use.size; at += sizeof(void *)) {
        JSGCObjectHeader *object = *(JSGCObjectHeader **)(in_use.buf + at);
        is_shown = object != JS_VALUE_GET_PTR(token) && !is_own_and_pending(rt, object);
        mark_children(rt, object, note_in_use);
    }
    FOR_EACH_BEFORE(end, object)
        JS_GC_MARK(object) = 0;
    is_shown &= !dbuf_error(&in_use);
    dbuf_free(&in_use);
    return is_shown;
}

/* A place that has been emptied for the length of the trial. */
struct Keeper {
    JSValue *place, context;
};

static void take_context(DynBuf *keepers, JSValue *place, JSValueConst token) {
    struct Keeper keeper = {place, *place};
    JSObject *own = JS_VALUE_GET_OBJ(token);
    if (JS_GetOpaque(*place, own->class_id) == own->u.opaque && !dbuf_put(keepers, (uint8_t *)&keeper, sizeof(keeper))) {
        JS_REF_COUNT(JS_VALUE_GET_PTR(*place))--;
        *place = JS_UNDEFINED;
    }
}

/* No work comes with a `ctx` that is the value of one of the top level's variables, or of a field of one of its objects. */
static void take_contexts(DynBuf *keepers, JSGCObjectHeader *holder, JSValueConst token) {
    if (JS_GC_TYPE(holder) == JS_GC_OBJ_TYPE_VAR_REF)
        return take_context(keepers, ((JSVarRef *)holder)->pvalue, token);
    JSObject *object = (JSObject *)holder;
    for (int index = 0; index < object->shape->prop_count; index++) {
        if (!(get_shape_prop(object->shape)[index].flags & JS_PROP_TMASK))
            take_context(keepers, &object->prop[index].u.value, token);
    }
}

/* Of the running call, which holds its token and its promise once each. */
bool hence_has_leftovers(JSContext *ctx, struct State *top_level, JSValueConst token, JSValueConst promise) {
    JSRuntime *rt = ctx->rt;
    JSGCObjectHeader *first = JS_VALUE_GET_PTR(token);
    /* It has returned another's. */
    if (state_of(promise) && state_of(promise)->promise_state == JS_PROMISE_PENDING && !is_own_and_pending(rt, JS_VALUE_GET_PTR(promise)))
        return true;
    if (JS_REF_COUNT(first) == 1 && !rt->extras.parked.promises)
        return false;
    move_head_after(rt, first->link.prev);
    DynBuf holders = top_level ? top_level->holders : (DynBuf){0}, keepers;
    js_dbuf_init(ctx, &keepers);
    struct list_head *end = &first->link;
    bool has_leftovers = true;
    for (size_t most = FIRST_PART, count = 0, searched = 0; has_leftovers && end != &rt->gc_obj_list; most *= 4) {
        for (; count < most && end != &rt->gc_obj_list; count++)
            end = end->next;
        for (; searched < count * HOLDERS_AN_OBJECT && searched < holders.size / sizeof(void *); searched++)
            take_contexts(&keepers, ((JSGCObjectHeader **)holders.buf)[searched], token);
        has_leftovers = !shows_no_leftovers(ctx, end, token, promise);
    }
    FOR_EACH_IN(struct Keeper, keeper, keepers)
        *keeper->place = js_dup(keeper->context);
    dbuf_free(&keepers);
    return has_leftovers;
}
